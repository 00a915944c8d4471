/**
 * A transaction's stream, and the pings that keep its lease.
 *
 * Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.
 *
 * Invariant: `goodUntil` is never past the lease's end. It counts from when a message of this process left, so a
 * report that waited in a socket through a pause proves nothing new.
 */

import type { ClientDuplexStream } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { Unavailable } from "./errors.js";
import * as pb from "./protocol.js";
import { Countdown, now } from "./time.js";

/** How long a stream that has had its last answer may take to end by itself. */
const LINGER_MS = 1000;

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

export class Stream {
  goodUntil = -Infinity;
  heardAt: number | undefined;
  readonly #call: ClientDuplexStream<Buffer, pb.Response>;
  readonly #outbox: Buffer[] = [];
  #pong = 0n;
  #isWriting = false;
  /** When each message left, but for the first `#forgotten`. */
  readonly #leftAt: number[] = [];
  #forgotten = 0;
  #serial = 0n;
  #reader: Reader | undefined;
  #rows: pb.Row[][] = [];
  /** The answer to every further call. */
  #end: Answer | Error | undefined;
  #linger: Countdown | undefined;
  #hasStatus = false;

  constructor(readonly connection: Connection) {
    const { path, responseDeserialize } = pb.GatewayService.transact;
    this.#call = connection.client.makeBidiStreamRequest(path, (bytes: Buffer) => bytes, responseDeserialize);
    connection.track(this.#call);
    this.#call.on("data", (response: pb.Response) => this.#receive(response));
    this.#call.on("status", (status) => {
      this.#hasStatus = true;
      this.#linger?.stop();
      // The status can overtake the last messages, which are then still to be emitted.
      if (!this.#end) setImmediate(() => this.#endWith(this.#end ?? connection.explain(status)));
    });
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
    this.connection.hear();
    this.heardAt = now();
    if (this.#reader) this.#reader.silence.leftMs = this.#reader.patienceMs;
    if (response.lease) this.#noteLease(response.lease);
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

  #noteLease({ received, goodMs, serial }: pb.Lease): void {
    const stale = Math.max(Number(received) - 1 - this.#forgotten, 0);
    this.#leftAt.splice(0, stale);
    this.#forgotten += stale;
    if (serial > this.#serial) {
      this.#serial = serial;
      this.goodUntil = (this.#leftAt[0] ?? -Infinity) + goodMs;
    }
  }

  /** One message at a time, so that an echo passes all that waits. */
  #write(): void {
    if (this.#isWriting || this.#end) return;
    const message = this.#pong ? encode({ pong: this.#pong }) : this.#outbox.shift();
    if (!message) return;
    this.#pong = 0n;
    this.#isWriting = true;
    this.#leftAt.push(now());
    this.#call.write(message, () => {
      this.#isWriting = false;
      this.#write();
    });
  }

  #endWith(end: Answer | Error): void {
    this.goodUntil = -Infinity;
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
