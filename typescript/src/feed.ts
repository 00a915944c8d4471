/**
 * A watch's stream of messages, which it opens again at another gateway if one fails.
 *
 * Invariant: a stream is opened with the `resume` of the last message that was taken in.
 */

import type { ClientReadableStream, StatusObject } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { LeaseholdError, Unavailable } from "./errors.js";
import { type Gateways, ROUND_PAUSE_MS } from "./gateways.js";
import { errorOf, mayBeTheGateways } from "./kinds.js";
import * as pb from "./protocol.js";
import { Countdown, sleep } from "./time.js";
import { rowOf } from "./values.js";
import type { Commit } from "./watch.js";

/** A message comes every half second. */
const LEAST_PATIENCE_MS = 1000;

/** One stream. It is read only on demand, so a slow application holds the gateway back. */
class Source {
  readonly #call: ClientReadableStream<pb.Commits>;
  readonly #messages: AsyncIterator<pb.Commits>;
  readonly #status: Promise<StatusObject>;
  #rows: { key: Buffer; parts: Buffer[] | undefined }[] = [];
  #isInValue = false;

  constructor(
    readonly connection: Connection,
    request: pb.Subscription,
  ) {
    const { path, requestSerialize, responseDeserialize } = pb.GatewayService.subscribe;
    this.#call = connection.client.makeServerStreamRequest(path, requestSerialize, responseDeserialize, request);
    this.#status = new Promise((resolve) => connection.track(this.#call).on("status", resolve));
    this.#messages = this.#call[Symbol.asyncIterator]();
  }

  read(patienceMs: number): Promise<pb.Commits> {
    return new Promise((resolve, reject) => {
      const silence = new Countdown(patienceMs, () => reject(this.connection.silence()));
      const take = async (next: IteratorResult<pb.Commits> | undefined): Promise<pb.Commits> => {
        silence.stop();
        if (!next || next.done) throw await this.connection.diagnose(await this.#status);
        this.connection.hear();
        return next.value;
      };
      this.#messages
        .next()
        .then(take, () => take(undefined))
        .then(resolve, reject);
    });
  }

  /** The commits that are whole by this message. */
  join(message: pb.Commits): Commit[] {
    return message.commits.flatMap(({ commitTs, cursor, writes, more, moreOfValue }) => {
      for (const { key, value } of writes) {
        if (!this.#isInValue) this.#rows.push({ key, parts: value && [value] });
        else if (value) this.#rows.at(-1)?.parts?.push(value);
        this.#isInValue = false;
      }
      this.#isInValue = moreOfValue;
      if (more) return [];
      const rows = this.#rows.splice(0).map(({ key, parts }) => rowOf({ key, value: parts && Buffer.concat(parts) }));
      return [{ commitTs, cursor, writes: rows }];
    });
  }

  cancel(): void {
    this.#call.cancel();
  }
}

export class Feed {
  /** The last message's. */
  cursor = "";
  #source: Source | undefined;
  /** How many gateways in a row have refused it for good, with no progress between. */
  #refusals = 0;

  constructor(
    private readonly gateways: Gateways,
    private readonly subscription: pb.Subscription,
    private readonly closed: AbortSignal,
  ) {}

  get isOpen(): boolean {
    return this.#source !== undefined;
  }

  /** Takes in one message. Fails if no gateway gives one within the timeout, or the feed has stalled. */
  async read(): Promise<Commit[]> {
    const { timeoutMs, size } = this.gateways;
    let total: Countdown | undefined;
    try {
      for (let failures = 0; ;) {
        if (!this.#source && this.gateways.feeds.isMoving()) await this.gateways.feeds.moved();
        for (let dial; !this.#source && (dial = this.gateways.feeds.nextConnection());) await dial;
        this.closed.throwIfAborted();
        const source = (this.#source ??= new Source(this.gateways.feeds.current(), { ...this.subscription }));
        let message;
        try {
          message = await source.read(Math.max(timeoutMs, LEAST_PATIENCE_MS));
          this.closed.throwIfAborted();
          if (message.resume.length > 0) this.subscription.resume = message.resume;
          if (message.ended) throw errorOf(message.ended);
        } catch (error) {
          this.closed.throwIfAborted();
          this.drop();
          if (!mayBeTheGateways(error) && !(error instanceof LeaseholdError && error.transient)) throw error;
          this.gateways.moveFeedOn(source.connection, error);
          total ??= new Countdown(timeoutMs, () => undefined);
          this.#refusals = error.transient ? 0 : this.#refusals + 1;
          if (this.#refusals >= size || (++failures >= size && total.leftMs <= 0)) throw error;
          await sleep(ROUND_PAUSE_MS, this.closed);
        }
        if (message?.stalled) {
          throw new Unavailable(`gateway ${source.connection.address}: ${message.stalled.message}`, {
            transient: true,
          });
        }
        if (message?.again) this.drop();
        if (!message?.cursor) continue;
        if (message.cursor !== this.cursor) this.#refusals = 0;
        this.cursor = message.cursor;
        return source.join(message);
      }
    } finally {
      total?.stop();
    }
  }

  drop(): void {
    this.#source?.cancel();
    this.#source = undefined;
  }
}
