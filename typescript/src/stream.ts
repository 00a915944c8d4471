/**
 * A transaction's stream, and the pings that keep its lease.
 *
 * Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.
 *
 * Invariant: `goodUntil` is never past the lease's end. It counts from when a message of this process left, so a
 * report that waited in a socket through a pause proves nothing new.
 */

import type { ClientDuplexStream, StatusObject } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { Unavailable } from "./errors.js";
import * as pb from "./protocol.js";
import { Countdown, now } from "./time.js";

/** How long a stream that has had its last answer may take to end by itself. */
const LINGER_MS = 1000;
const UNHEARD_MS = 2000;

/** The last message of an answer, with the rows of all. */
export type Answer = pb.Response;

export function encode(request: Partial<pb.Request>): Buffer {
  return pb.GatewayService.transact.requestSerialize({ pong: 0n, after: 0n, writes: [], ...request });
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
  readonly member: pb.Member;
  goodUntil = -Infinity;
  heardAt: number | undefined;
  /** When it was last renewed on another connection. */
  detouredAt = -Infinity;
  /** It has not been taken, although its gateway answers on a new connection. */
  mayBeginAgain = false;
  /** When the latest message left that is known to have reached the gateway on this connection. */
  #reachedAt = now();
  #isAccepted = false;
  readonly #call: ClientDuplexStream<Buffer, pb.Response>;
  readonly #outbox: Buffer[] = [];
  #pong = 0n;
  #isWriting = false;
  readonly #departures = new Departures();
  #serial = 0n;
  #reader: Reader | undefined;
  #rows: pb.Row[][] = [];
  /** The answer to every further call. */
  #end: Answer | Error | undefined;
  #linger: Countdown | undefined;
  #hasStatus = false;

  constructor(
    readonly connection: Connection,
    private leaseMs: number,
  ) {
    const { path, responseDeserialize } = pb.GatewayService.transact;
    this.#call = connection.client.makeBidiStreamRequest(path, (bytes: Buffer) => bytes, responseDeserialize);
    connection.track(this.#call);
    this.member = connection.session.join(this);
    this.#call.on("metadata", () => (this.#isAccepted = true));
    this.#call.on("data", (response: pb.Response) => this.#receive(response));
    this.#call.on("status", (status) => {
      this.#hasStatus = true;
      this.#linger?.stop();
      // The status can overtake the last messages, which are then still to be emitted.
      if (!this.#end) setImmediate(() => void this.#break(status));
    });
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
    return this.#isAccepted && late < at && at < until;
  }

  /** The gateway has not taken it, and either says nothing on its connection or hears nothing there. */
  isUnheard(at: number, othersAreStuck: boolean): boolean {
    const since = Math.max(this.#reachedAt, othersAreStuck ? -Infinity : this.connection.heardAt);
    return !this.#isAccepted && at > since + UNHEARD_MS;
  }

  beginAgain(): void {
    this.mayBeginAgain = true;
    this.cancel(this.connection.silence());
  }

  /** Takes word of the transaction that has come on its own connection. */
  hear(lease: pb.Lease | undefined, countsFrom = lease ? this.#departures.of(lease) : -Infinity): void {
    this.heardAt = this.connection.hear();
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
      const silence = new Countdown(firstMs, () => this.cancel(this.connection.silence()));
      this.#reader = { resolve, reject, silence, patienceMs };
      if (this.#end) {
        this.#answer(this.#end);
      } else {
        this.#outbox.push(...messages);
        this.#write();
      }
    });
  }

  /** Breaks the stream. A call that is waiting fails with `reason`. */
  cancel(reason?: Error): void {
    this.#endWith(reason ?? this.#end ?? new Unavailable("the stream was cancelled"));
    if (!this.#hasStatus && !this.#linger) this.#call.cancel();
  }

  #receive(response: pb.Response): void {
    if (this.#end) return;
    this.hear(response.lease);
    if (response.resumed) this.leaseMs = response.resumed.leaseMs;
    if (response.ping) {
      this.#pong = response.ping.number;
      this.#write();
    } else if (response.rows?.more) {
      this.#rows.push(response.rows.rows);
    } else if (response.ended ?? response.committed ?? response.handle) {
      this.#endWith(response);
      // Ending it in order costs less than a cancellation.
      if (!this.#hasStatus) this.#linger = new Countdown(LINGER_MS, () => this.#call.cancel());
      this.#call.end();
    } else {
      if (response.rows && this.#rows.length > 0) response.rows.rows = [...this.#rows, response.rows.rows].flat();
      this.#answer(response);
    }
  }

  async #break(status: StatusObject): Promise<void> {
    const { connection } = this;
    this.#endWith(this.#end ?? (this.#isAccepted ? connection.explain(status) : await connection.diagnose(status)));
  }

  /** One message at a time, so that an echo passes all that waits. */
  #write(): void {
    if (this.#isWriting || this.#end) return;
    const message = this.#pong ? encode({ pong: this.#pong }) : this.#outbox.shift();
    if (!message) return;
    this.#pong = 0n;
    this.#isWriting = true;
    this.#departures.note();
    this.#call.write(message, () => {
      this.#isWriting = false;
      this.#write();
    });
  }

  #endWith(end: Answer | Error): void {
    this.goodUntil = -Infinity;
    this.connection.session.leave(this.member);
    this.#answer((this.#end ??= end));
  }

  #answer(answer: Answer | Error): void {
    const reader = this.#reader;
    this.#reader = undefined;
    this.#rows = [];
    reader?.silence.stop();
    if (answer instanceof Error) reader?.reject(answer);
    else reader?.resolve(answer);
  }
}
