/**
 * A web checkout whose payment is confirmed by a webhook, which may reach any copy of this server, any number of times.
 *
 *   POST /checkout?seat=A-17&buyer=ann   holds the seat, and gives the reference for the payment provider
 *   POST /paid                           the provider's webhook, with that reference as its body
 *   GET  /seats                          the seats that are sold or held
 *
 * A real one must check the webhook's signature, and keep the reference from the buyer: whoever has it can commit.
 */

import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import * as leasehold from "leasehold";

type Reply = [status: number, body: unknown];

const SEATS = "seat/{show42}/";
const db = new leasehold.Client(undefined, { name: "shop" });

async function checkout(seat: string | null, buyer: string | null, signal: AbortSignal): Promise<Reply> {
  if (!seat || !buyer) return [400, "give a seat and a buyer"];
  const hold = async (txn: leasehold.Transaction): Promise<string> => {
    await txn.lockIf({ [SEATS + seat]: leasehold.ABSENT }, { waitMs: 0 });
    txn.put(SEATS + seat, buyer);
    return txn.detach(15 * 60_000);
  };
  try {
    return [200, { reference: await db.run(hold, { signal }) }];
  } catch (error) {
    if (error instanceof leasehold.Unexpected) return [409, "sold"];
    if (error instanceof leasehold.Locked) return [409, "in another basket"];
    throw error;
  }
}

/** After any other error the provider sends the webhook again, and that finds out. */
async function paid(reference: string): Promise<Reply> {
  try {
    await db.resume(reference);
  } catch (error) {
    if (error instanceof leasehold.RolledBack) return [200, "too late, so refund the card"];
    if (!(error instanceof leasehold.AlreadyCommitted)) throw error;
  }
  return [200, "bought"];
}

async function seats(): Promise<Reply> {
  const held = await db.held({ prefix: SEATS });
  const sold = await db.run((txn) => txn.scan({ prefix: SEATS }));
  const name = (key: Buffer): string => key.toString().slice(SEATS.length);
  const states = [...held.map((key) => [name(key), "held"]), ...sold.map(({ key }) => [name(key), "sold"])];
  return [200, Object.fromEntries(states)];
}

async function route(request: IncomingMessage, signal: AbortSignal): Promise<Reply> {
  const { pathname, searchParams: query } = new URL(request.url ?? "", "http://shop");
  switch (`${request.method ?? ""} ${pathname}`) {
    case "POST /checkout":
      return checkout(query.get("seat"), query.get("buyer"), signal);
    case "POST /paid":
      return paid(await text(request));
    case "GET /seats":
      return seats();
    default:
      return [404, "no such page"];
  }
}

const server = createServer((request, response) => {
  const gone = new AbortController();
  response.on("close", () => gone.abort());
  void route(request, gone.signal)
    .catch((error: unknown): Reply => [error instanceof leasehold.Invalid ? 400 : 503, String(error)])
    .then(([status, body]) =>
      response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body)),
    );
});
server.listen(Number(process.env.PORT ?? 8080), "127.0.0.1", () => {
  console.log(`Listening on http://127.0.0.1:${(server.address() as AddressInfo).port}.`);
});
