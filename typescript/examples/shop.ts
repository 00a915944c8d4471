/**
 * A web checkout whose payment is confirmed by a webhook, which may reach any copy of this server, any number of times.
 *
 *   POST /checkout?buyer=ann&count=4   holds the best adjacent seats, and gives them and a reference
 *   POST /remove?seat=A-02             takes a seat out of that basket, and gives its new reference
 *   POST /extend                       gives the payment more time, under the same reference
 *   POST /paid                         the payment provider's webhook
 *   GET  /tickets?buyer=ann            the buyer's last ten seats, newest first
 *   GET  /seats                        the seats that are sold or held
 *
 * The body of a call about a basket is its reference.
 *
 * A real one must check the webhook's signature, and keep the reference from the buyer: whoever has it can commit.
 */

import { createHash } from "node:crypto";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import * as leasehold from "leasehold";

type Reply = [status: number, body: unknown];

const SEATS = "seat/{show42}/";
const ROW = Array.from({ length: 40 }, (_, index) => `A-${String(index + 1).padStart(2, "0")}`);
const HOLD_MS = 15 * 60_000;
/** Longer than the provider repeats a webhook. */
const RECEIPT_MS = 30 * 86_400_000;
const ticketsOf = (buyer: string): string => `ticket/{${encodeURIComponent(buyer)}}/`;
const db = new leasehold.Client(undefined, { name: "shop" });

async function checkout(buyer: string, count: number, signal: AbortSignal): Promise<Reply> {
  if (!buyer || !Number.isInteger(count) || count < 1) return [400, "give a buyer and a number of seats"];
  const blocks = ROW.map((_, first) => ROW.slice(first, first + count)).filter((block) => block.length === count);
  const unsold = blocks.map(
    (block): leasehold.Expectations => new Map(block.map((seat) => [SEATS + seat, leasehold.ABSENT])),
  );
  const hold = async (txn: leasehold.Transaction): Promise<Reply> => {
    const seats = blocks[(await txn.lockFirst(unsold)) ?? -1];
    if (!seats) return [409, "there are not so many seats side by side"];
    for (const seat of seats) {
      const ticket = `${ticketsOf(buyer)}${new Date().toISOString()}/${seat}`;
      txn.put(SEATS + seat, ticket);
      txn.put(ticket, seat);
    }
    return [200, { seats, reference: await txn.detach(HOLD_MS) }];
  };
  return db.run(hold, { signal });
}

function remove(reference: string, seat: string): Promise<Reply> {
  return db.resume(reference, async (txn): Promise<Reply> => {
    const ticket = await txn.get(SEATS + seat);
    if (ticket) await txn.unlock([SEATS + seat, ticket]);
    return [200, { reference: await txn.detach(HOLD_MS) }];
  });
}

/** After any other error the provider sends the webhook again, and that finds out. */
async function paid(reference: string): Promise<Reply> {
  const receipt = `receipt/${createHash("sha256").update(reference.trim()).digest("hex")}`;
  try {
    await db.resume(reference, (txn) => txn.put(receipt, "", { ttlMs: RECEIPT_MS }));
  } catch (error) {
    if (!isGone(error)) throw error;
    // The basket may have been bought longer ago than the store remembers.
    const [found] = await db.run((txn) => txn.lock([receipt]));
    if (!found) return [200, "the basket has changed or run out, so refund the card"];
  }
  return [200, "bought"];
}

/** The reference will never work again. */
function isGone(error: unknown): boolean {
  const kinds = [leasehold.RolledBack, leasehold.HandleReplaced, leasehold.AlreadyCommitted, leasehold.TooOld];
  return kinds.some((kind) => error instanceof kind && !error.transient);
}

async function tickets(buyer: string): Promise<Reply> {
  const rows = await db.run((txn) => txn.scan({ prefix: ticketsOf(buyer), reverse: true, limit: 10 }));
  return [200, rows.map(({ value }) => value.toString())];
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
      return checkout(query.get("buyer") ?? "", Number(query.get("count") ?? 1), signal);
    case "POST /remove":
      return remove(await text(request), query.get("seat") ?? "");
    case "POST /extend":
      return [200, { leftMs: await db.extend(await text(request), HOLD_MS) }];
    case "GET /tickets":
      return tickets(query.get("buyer") ?? "");
    case "POST /paid":
      return paid(await text(request));
    case "GET /seats":
      return seats();
    default:
      return [404, "no such page"];
  }
}

function statusOf(error: unknown): number {
  if (isGone(error)) return 410;
  return error instanceof leasehold.Invalid ? 400 : 503;
}

const server = createServer((request, response) => {
  const gone = new AbortController();
  response.on("close", () => gone.abort());
  void route(request, gone.signal)
    .catch((error: unknown): Reply => [statusOf(error), String(error)])
    .then(([status, body]) =>
      response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body)),
    );
});
server.listen(Number(process.env.PORT ?? 8080), "127.0.0.1", () => {
  console.log(`Listening on http://127.0.0.1:${(server.address() as AddressInfo).port}.`);
});
