/**
 * A transaction's stream, and the pings that keep its lease.
 *
 * Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.
 *
 * Invariant: `goodUntil` is never past the lease's end. It counts from when a message of this process left, so a
 * report that waited in a socket through a pause proves nothing new.
 */

import type { Connection } from "./connection.js";
import { Unavailable } from "./errors.js";
import type { Multiplex } from "./multiplex.js";
import * as pb from "./protocol.js";
import { Countdown, now } from "./time.js";

const FRAGMENT_BYTES = 28 << 10;
const UNHEARD_MS = 2000;
const NOTHING = Buffer.alloc(0);

/** The last message of an answer, with the rows of all. */
export type Answer = pb.Response;

export function encode(request: Partial<pb.Request>): Buffer {
  return pb.GatewayService.transact.requestSerialize({ pong: 0n, after: 0n, cancel: false, writes: [], ...request });
}

interface Reader {
  resolve: (answer: Answer) => void;
  reject: (error: Error) => void;
  silence: Countdown;
  patienceMs: number;
}

/** When the messages of one gRPC stream left. */
export class Departures {
  /** But for the first `#forgotten`. */
  readonly #times: number[] = [];
  #forgotten = 0;

  note(): void {
    this.#times.push(now());
  }

  /** Of the last message that the gateway had read by this report. */
  of({ received }: pb.Lease): number {
    for (; this.#forgotten + 1 < received && this.#times.length > 0; this.#forgotten++) this.#times.shift();
    return this.#times[0] ?? -Infinity;
  }
}

export class Stream {
  readonly connection: Connection;
  goodUntil = -Infinity;
  /** When the gateway took it, or last sent it anything. */
  heardAt: number | undefined;
  /** When it was last renewed on another connection. */
  detouredAt = -Infinity;
  /** It has not been taken, although its gateway answers on a new connection. */
  mayBeginAgain = false;
  /** When the latest message left that is known to have reached the gateway on this connection. */
  #reachedAt = now();
  #serial = 0n;
  readonly #departures = new Departures();
  readonly #outbox: Buffer[] = [];
  /** Of the request that has begun to leave. */
  #unsent: Buffer = NOTHING;
  #reader: Reader | undefined;
  #rows: pb.Row[][] = [];
  readonly #valueParts: Buffer[] = [];
  /** The answer to every further call. */
  #end: Answer | Error | undefined;

  constructor(
    private readonly multiplex: Multiplex,
    readonly number: number,
    readonly member: pb.Member,
    private leaseMs: number,
  ) {
    this.connection = multiplex.connection;
  }

  /** The longest time between the gateway's pings. */
  get intervalMs(): number {
    return Math.min(this.leaseMs / 5, 1000);
  }

  /**
   * Its echoes do not seem to arrive, but it can still be saved.
   * An echo is confirmed by the next ping. After a cut that its lease survives, TCP resends within two leases.
   */
  isStuck(at: number): boolean {
    const late = this.#reachedAt + 2.5 * this.intervalMs;
    const until = Math.min(late + this.leaseMs, Math.max(late, this.detouredAt)) + this.leaseMs;
    return this.heardAt !== undefined && late < at && at < until;
  }

  /** The gateway has not taken it, and either says nothing on its connection or hears nothing there. */
  isUnheard(at: number, othersAreStuck: boolean): boolean {
    const since = Math.max(this.#reachedAt, othersAreStuck ? -Infinity : this.connection.heardAt);
    return this.heardAt === undefined && at > since + UNHEARD_MS;
  }

  beginAgain(): void {
    this.mayBeginAgain = true;
    this.end(this.connection.silence());
  }

  /** Takes word of the transaction that has come on its own connection. */
  hear(lease?: pb.Lease, countsFrom = lease ? this.#departures.of(lease) : -Infinity): void {
    this.heardAt = this.connection.heardAt;
    if (this.#reader) this.#reader.silence.leftMs = this.#reader.patienceMs;
    this.#reachedAt = Math.max(this.#reachedAt, countsFrom);
    if (lease && lease.serial > this.#serial) {
      this.#serial = lease.serial;
      this.goodUntil = countsFrom + lease.goodMs;
    }
  }

  /** Rejects if the stream breaks, or is silent for `firstMs`, or for `patienceMs` after any message. */
  exchange(messages: Buffer[], firstMs: number, patienceMs: number): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const silence = new Countdown(firstMs, () => this.end(this.connection.silence()));
      this.#reader = { resolve, reject, silence, patienceMs };
      if (this.#end) {
        this.#answer(this.#end);
      } else {
        this.#outbox.push(...messages);
        this.multiplex.giveTurn(this);
      }
    });
  }

  nextFragment(): pb.Fragment {
    if (this.#end) return { stream: this.number, data: NOTHING, more: false, cancel: true };
    if (this.#unsent.length === 0) this.#unsent = this.#outbox.shift() ?? NOTHING;
    const more = this.#unsent.length > FRAGMENT_BYTES;
    const data = more ? this.#unsent.subarray(0, FRAGMENT_BYTES) : this.#unsent;
    this.#unsent = more ? this.#unsent.subarray(FRAGMENT_BYTES) : NOTHING;
    if (!more) this.noteDeparture();
    if (more || this.#outbox.length > 0) this.multiplex.giveTurn(this);
    return { stream: this.number, data, more, cancel: false };
  }

  /** Of an echo, or of the end of a request. */
  noteDeparture(): void {
    this.#departures.note();
  }

  receive(response: pb.Response): void {
    this.hear(response.lease);
    if (response.resumed) this.leaseMs = response.resumed.leaseMs;
    if (response.rows) this.#joinValue(response.rows);
    if (response.ping) {
      this.multiplex.echo(this, response.ping.number);
    } else if (response.rows?.more) {
      this.#rows.push(response.rows.rows);
    } else if (response.ended ?? response.committed ?? response.handle) {
      this.end(response);
    } else if (
      (response.rows ?? response.done ?? response.error ?? response.resumed ?? response.startTs) !== undefined
    ) {
      if (response.rows && this.#rows.length > 0) response.rows.rows = [...this.#rows, response.rows.rows].flat();
      this.#answer(response);
    }
  }

  /** An error breaks the stream. */
  end(end: Answer | Error): void {
    if (this.#end) return;
    this.#end = end;
    this.goodUntil = -Infinity;
    this.multiplex.remove(this);
    if (end instanceof Error) this.multiplex.giveTurn(this);
    this.#answer(end);
  }

  cancel(): void {
    if (!this.#end) this.end(new Unavailable("the stream was cancelled"));
  }

  /** Leaves only whole rows in the message. */
  #joinValue({ rows, moreOfValue }: pb.Rows): void {
    const [part, first] = [moreOfValue ? rows.pop()?.value : undefined, rows[0]];
    if (first?.value && this.#valueParts.length > 0)
      first.value = Buffer.concat([...this.#valueParts.splice(0), first.value]);
    if (part) this.#valueParts.push(part);
  }

  #answer(answer: Answer | Error): void {
    const reader = this.#reader;
    this.#reader = undefined;
    this.#rows = [];
    this.#valueParts.length = 0;
    reader?.silence.stop();
    if (answer instanceof Error) reader?.reject(answer);
    else reader?.resolve(answer);
  }
}
