/**
 * One connection's transactions, and the keep-alive stream with one ping and one echo for them all.
 *
 * It passes the large messages that a stream's own pings wait behind. While the connection is stuck, as after a cut, it
 * is opened on new ones too.
 *
 * Invariant: an echo on another connection names only streams that are still open, so it keeps nothing that the
 * application has given up. It does not count as word from their own connection, which the commit will need.
 */

import type { ClientDuplexStream } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { Multiplex } from "./multiplex.js";
import * as pb from "./protocol.js";
import { randomId } from "./random.js";
import { Departures, type Stream } from "./stream.js";
import { Countdown, now } from "./time.js";

const LOOK_MS = 250;
/** For a new connection, and for each ping on it. */
const PATIENCE_MS = 2000;

type Call = ClientDuplexStream<pb.GroupEcho, pb.GroupPing>;

export class Session {
  readonly #group = randomId();
  readonly #members = new Map<bigint, Stream>();
  #joined = 0n;
  #multiplex: Multiplex | undefined;
  readonly #calls = new Map<Connection, Call>();
  readonly #partings = new Set<Promise<void>>();
  #ticker: NodeJS.Timeout | undefined;

  constructor(
    private readonly own: Connection,
    private readonly dial: () => Connection,
  ) {}

  open(leaseMs: number): Stream {
    if (!this.#multiplex || this.#multiplex.isSealed) this.#multiplex = new Multiplex(this.own);
    const stream = this.#multiplex.open({ group: this.#group, number: ++this.#joined }, leaseMs);
    this.#members.set(this.#joined, stream);
    this.#ticker ??= setInterval(() => this.#look(), LOOK_MS).unref();
    return stream;
  }

  leave({ number }: pb.Member): void {
    this.#members.delete(number);
  }

  /** Takes the end of a multiplex that is telling the gateway to free its locks. */
  keep(parting: Promise<void>): void {
    this.#partings.add(parting);
    void parting.then(() => this.#partings.delete(parting));
  }

  /** Call it once its transactions have ended. It waits until the gateway has heard that, for a moment. */
  async part(): Promise<void> {
    this.#multiplex?.seal();
    await Promise.all(this.#partings);
  }

  stop(): void {
    clearInterval(this.#ticker);
    this.#ticker = undefined;
    for (const call of this.#calls.values()) call.cancel();
  }

  #look(): void {
    // Later transactions get a new gRPC stream, so that a gateway that is stopping can turn them away.
    this.#multiplex?.seal();
    this.#multiplex = undefined;
    if (this.#members.size === 0) {
      this.stop();
      return;
    }
    if (!this.#calls.has(this.own)) this.#renew(this.own);
    const stuck = this.#stuck();
    const isDue = stuck.some((stream) => now() > stream.detouredAt + 1.5 * stream.intervalMs);
    if (isDue || this.#unheard(stuck).length > 0) this.#detour();
  }

  #stuck(): Stream[] {
    const at = now() - LOOK_MS;
    return [...this.#members.values()].filter((stream) => stream.isStuck(at));
  }

  #unheard(stuck: Stream[]): Stream[] {
    const at = now();
    return [...this.#members.values()].filter((stream) => stream.isUnheard(at, stuck.length > 0));
  }

  #detour(): void {
    const connection = this.dial();
    const call = this.#renew(connection);
    const patience = new Countdown(PATIENCE_MS, () => call.cancel());
    call.on("data", () => (patience.leftMs = PATIENCE_MS));
    // A gateway that has only stood still answers on both connections.
    const beginAgain = (): void => this.#unheard(this.#stuck()).forEach((stream) => stream.beginAgain());
    call.on("metadata", () => new Countdown(2 * LOOK_MS, beginAgain));
    connection.retire(() => patience.stop());
  }

  #renew(connection: Connection): Call {
    const call = connection.converse(pb.GatewayService.keepAlive);
    const departures = new Departures();
    const echo = (pong: bigint): void => {
      const elsewhere = connection === this.own ? [] : this.#stuck().map((stream) => stream.member.number);
      departures.note();
      call.write({ group: pong ? 0n : this.#group, pong, elsewhere });
    };
    this.#calls.set(connection, call);
    call.on("status", () => this.#calls.delete(connection));
    call.on("data", ({ number, leases }: pb.GroupPing) => {
      connection.hear();
      echo(number);
      for (const [member, lease] of leases) {
        const [stream, countsFrom] = [this.#members.get(member), departures.of(lease)];
        if (connection === this.own) stream?.hear(lease, countsFrom);
        else if (stream) stream.detouredAt = now();
      }
    });
    // A lease counts from this message too, so it must not wait for a dial.
    if (connection === this.own && !connection.works) call.on("metadata", () => echo(0n));
    else echo(0n);
    return call;
  }
}
