/**
 * A watch's stream of messages, which it opens again at another gateway if one fails.
 *
 * Invariant: a stream is opened right after the last commit that arrived whole.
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
const MOST_STALE_CALLS = 100;

/** Each stale call means that another watch has opened under the name. */
export function checkStaleCalls(count: number): void {
  if (count >= MOST_STALE_CALLS)
    throw new Unavailable("other watches keep opening under this name", { transient: true });
}

/** One stream. It is read only on demand, so a slow application holds the gateway back. */
class Source {
  /** How many timeouts its stall has lasted. */
  stalledFor = 0;
  readonly #call: ClientReadableStream<pb.Commits>;
  readonly #messages: AsyncIterator<pb.Commits>;
  readonly #status: Promise<StatusObject>;
  #rows: { key: Buffer; parts: Buffer[] | undefined }[] = [];
  #isInValue = false;

  constructor(
    readonly connection: Connection,
    request: pb.WatchRequest,
  ) {
    const { path, requestSerialize, responseDeserialize } = pb.GatewayService.watch;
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
  #source: Source | undefined;
  /** Since the cursor last moved: how many streams have stalled or been refused. */
  #setbacks = 0;
  /** How many timeouts of a stall to wait out on a slow link. It grows, since each move asks for the same data again. */
  #stay = 0;
  /** The first cursor, which becomes empty once a commit has come. */
  #quietSince: string | undefined;

  /** `owed` gives the cursor from which commits are still to be acknowledged, if any are. */
  constructor(
    private readonly gateways: Gateways,
    readonly request: pb.WatchRequest,
    private readonly owed: () => string,
    private readonly closed: AbortSignal,
  ) {}

  /** Takes in one message. Fails if no gateway gives one within the timeout, or each has stalled for as long. */
  async read(): Promise<Commit[]> {
    const { timeoutMs, size } = this.gateways;
    let total: Countdown | undefined;
    try {
      for (let tries = 1, stale = 0; ; tries++) {
        const source = this.connect();
        let message;
        try {
          message = await source.read(Math.max(timeoutMs, LEAST_PATIENCE_MS));
          if (message.ended) throw errorOf(message.ended);
        } catch (error) {
          this.closed.throwIfAborted();
          this.drop();
          if (!mayBeTheGateways(error) && !(error instanceof LeaseholdError && error.transient)) throw error;
          this.gateways.moveOn(source.connection, error);
          if (message ?? !error.transient) this.#giveUpOrGoOn(error);
          total ??= new Countdown(timeoutMs, () => undefined);
          if (total.leftMs <= 0 && tries - stale >= size) throw error;
          await sleep(ROUND_PAUSE_MS, this.closed);
          continue;
        }
        this.hear(message.heard);
        if (message.stale) {
          this.drop();
          checkStaleCalls(++stale);
          continue;
        }
        const commits = source.join(message);
        this.#quietSince = message.commits.length > 0 ? "" : (this.#quietSince ?? message.cursor);
        this.request.quietSince = this.#quietSince;
        if (message.cursor !== this.request.cursor) {
          this.#setbacks = 0;
          this.#stay = Math.min(this.#stay, 2 * source.stalledFor);
        }
        [this.request.cursor, this.request.after] = [message.cursor, undefined];
        if (message.stall && commits.length === 0) this.#noteStall(source, message.stall);
        else source.stalledFor = 0;
        return commits;
      }
    } finally {
      total?.stop();
    }
  }

  hear(at: bigint): void {
    if (at > (this.request.heard ?? 0n)) this.request.heard = at;
  }

  connect(): Source {
    this.closed.throwIfAborted();
    return (this.#source ??= new Source(this.gateways.current(), { ...this.request, acknowledged: this.owed() }));
  }

  drop(): void {
    this.#source?.cancel();
    this.#source = undefined;
  }

  #noteStall(source: Source, { waitedMs, silentMs, why }: pb.Stall): void {
    const { timeoutMs, size } = this.gateways;
    const before = source.stalledFor;
    source.stalledFor = Math.floor(Number(waitedMs) / timeoutMs);
    if (source.stalledFor <= before) return;
    const error = new Unavailable(`gateway ${source.connection.address}: ${why}`, { transient: true });
    const isSlowLink = silentMs < timeoutMs;
    if (size === 1 || (isSlowLink && source.stalledFor <= this.#stay)) throw error;
    this.drop();
    this.gateways.moveOn(source.connection);
    if (isSlowLink && this.#setbacks + 1 >= size) this.#stay = 2 * this.#stay + 1;
    this.#giveUpOrGoOn(error);
  }

  #giveUpOrGoOn(error: LeaseholdError): void {
    if (++this.#setbacks < this.gateways.size) return;
    this.#setbacks = 0;
    throw error;
  }
}
