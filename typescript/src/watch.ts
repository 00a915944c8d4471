/**
 * The commits to a range, as the application sees them.
 *
 * Invariant: no acknowledgement is past a commit that the application has yet to be done with.
 *
 * Invariant: a watch that is closing repeats no stale acknowledgement, since that could undo a later replay.
 */

import { Forbidden, Invalid, LeaseholdError, Unavailable } from "./errors.js";
import { checkStaleCalls, Feed } from "./feed.js";
import type { Gateways } from "./gateways.js";
import { errorOf } from "./kinds.js";
import * as pb from "./protocol.js";
import { randomId } from "./random.js";
import { now, sleep, waitAtMost } from "./time.js";
import { checkOptions, count, flag, milliseconds, RANGE_OPTIONS, rangeOf, refuse, text } from "./values.js";
import type { Range, Row } from "./values.js";

const ACKNOWLEDGE_MS = 250;
const LAST_ACKNOWLEDGEMENT_MS = 2000;
/** gRPC shows only whole messages, so one must arrive within the timeout even on a slow link. */
const MESSAGE_BYTES = 16 << 10;
const SUPERSEDED = "the watch is closed, and another has opened under its name, so it can no longer acknowledge";

/** One transaction. */
export interface Commit {
  commitTs: bigint;
  /** Goes on right after this transaction. */
  cursor: string;
  /** Its writes to the watched range, in key order. A value of `null` is a deletion. */
  writes: Row[];
}

export interface WatchOptions extends Range {
  /** A cursor, or a timestamp such as a scan's `startTs()`. */
  since?: string | bigint;
  /** Takes one of `parts` shares of the transactions, counted from zero. Order holds only within a share. */
  part?: number;
  parts?: number;
  /** The cluster remembers how far a watch with a name has come, and keeps its history while it is away. */
  name?: string;
  /** How far a name may fall behind before its history is given up. The default is a day. */
  keepMs?: number;
  /** Only `acknowledge` moves the name past a commit. Otherwise asking for the next commit does. */
  manualAck?: boolean;
  /** Closes the watch, and `next` then rejects with its reason. */
  signal?: AbortSignal;
}

interface Position {
  cursor: string;
  /** Nothing has been returned between this and `cursor`. */
  lastCommit: string;
}

/** Iterates over commits, whole and in timestamp order. After a transient error it can be used again, and misses nothing. */
export class Watch implements AsyncIterableIterator<Commit> {
  readonly #gateways: Gateways;
  readonly #feed: Feed;
  readonly #manualAck: boolean;
  readonly #signal: AbortSignal | undefined;
  readonly #id: bigint | undefined;
  readonly #stop = new AbortController();
  readonly #abort = (): void => void this.close();
  /** The next comes last. */
  #ready: Commit[] = [];
  #returned: Position = { cursor: "", lastCommit: "" };
  /** How far the application is done. */
  #handled = this.#returned;
  /** The last commit that the cluster has heard of. */
  #reported = "";
  /** The application may have had commits that it is not done with. */
  #isOwing: boolean;
  #refusal: Error | undefined;
  #turn: Promise<unknown> = Promise.resolve();
  #isReading = false;
  #closing: Promise<void> | undefined;

  private constructor(gateways: Gateways, options: WatchOptions) {
    const request = requestOf(options, gateways.size === 1);
    this.#gateways = gateways;
    this.#manualAck = flag("manualAck", options.manualAck);
    if (this.#manualAck && !request.name) throw new Invalid("manualAck is for a watch with a name");
    this.#isOwing = this.#manualAck && options.since !== undefined;
    this.#signal = options.signal;
    this.#id = request.name ? undefined : randomId();
    const owed = (): string => (this.#isOwing || this.#ready.length > 0 ? this.#handled.cursor : "");
    this.#feed = new Feed(gateways, request, owed, this.#stop.signal);
  }

  /** @internal */
  static async open(gateways: Gateways, options: WatchOptions): Promise<Watch> {
    const watch = new Watch(gateways, options);
    gateways.checkOpen();
    options.signal?.throwIfAborted();
    options.signal?.addEventListener("abort", watch.#abort);
    gateways.users.add(watch);
    try {
      await watch.#waitForEarlierRuns();
      await watch.#feed.read(); // The first message has a cursor and no commit.
    } catch (error) {
      await watch.close();
      watch.#signal?.throwIfAborted();
      gateways.checkOpen();
      throw error;
    }
    watch.#reported = watch.#feed.request.cursor ?? "";
    watch.#handled = watch.#returned = { cursor: watch.#reported, lastCommit: watch.#reported };
    void watch.#keepAcknowledging();
    return watch;
  }

  /** Goes on after all that has been returned. It also moves while nothing commits. */
  get cursor(): string {
    return this.#returned.cursor;
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  next(): Promise<IteratorResult<Commit, undefined>> {
    const next = this.#turn.then(() => this.#next());
    this.#turn = next.catch(() => undefined);
    return next;
  }

  /** Leaving a `for await` loop by `break`, `return` or `throw` closes the watch. */
  async return(): Promise<IteratorResult<Commit, undefined>> {
    await this.close();
    return { done: true, value: undefined };
  }

  /** Moves the watch's name past `cursor`, or past all that has been returned. */
  async acknowledge(cursor?: string): Promise<void> {
    if (this.#id !== undefined) throw new Invalid("only a watch with a name can acknowledge");
    const isAll = cursor === undefined || cursor === this.#returned.cursor || cursor === this.#returned.lastCommit;
    const position = isAll ? this.#returned : { cursor: text("a cursor", cursor), lastCommit: cursor };
    // After a repair, a name takes no acknowledgement until a stream has said where it is.
    if (!this.#closing) this.#feed.connect();
    try {
      await this.#report(position);
    } catch (error) {
      if (error instanceof Unavailable && !this.#isReading) this.#feed.drop();
      throw error;
    }
    this.#handled = position;
    if (position.lastCommit === this.#returned.lastCommit) this.#isOwing = false;
  }

  /** Tells the cluster how far a name has come, if it can. Otherwise the name's next run gets those commits again. */
  close(): Promise<void> {
    return (this.#closing ??= this.#close());
  }

  /** Or the last acknowledgement of one that its signal has just stopped would be stale. */
  async #waitForEarlierRuns(): Promise<void> {
    for (const user of this.#id === undefined ? [...this.#gateways.users] : []) {
      if (user instanceof Watch && user.#feed.request.name === this.#feed.request.name) await user.#closing;
    }
  }

  async #close(): Promise<void> {
    this.#signal?.removeEventListener("abort", this.#abort);
    this.#stop.abort();
    if (this.#id === undefined && this.#handled.lastCommit !== this.#reported) {
      const late = new AbortController();
      await waitAtMost(LAST_ACKNOWLEDGEMENT_MS, this.#reportOnce(this.#handled, late.signal));
      late.abort();
    }
    this.#feed.drop();
    this.#gateways.users.delete(this);
  }

  async #next(): Promise<IteratorResult<Commit, undefined>> {
    this.#isReading = true;
    try {
      for (;;) {
        this.#stop.signal.throwIfAborted();
        if (this.#refusal) throw this.#refusal;
        if (!this.#manualAck) this.#isOwing = false;
        if (!this.#isOwing) this.#handled = this.#returned;
        const value = this.#ready.pop();
        if (value) {
          this.#returned = { cursor: value.cursor, lastCommit: value.cursor };
          this.#isOwing = true;
          return { done: false, value };
        }
        this.#ready = (await this.#feed.read()).reverse();
        if (this.#ready.length === 0) this.#returned = { ...this.#returned, cursor: this.#feed.request.cursor ?? "" };
      }
    } catch (error) {
      if (!this.#closing) {
        if (!(error instanceof LeaseholdError && error.transient)) await this.close();
        throw error;
      }
      await this.#closing;
      this.#signal?.throwIfAborted();
      return { done: true, value: undefined };
    } finally {
      this.#isReading = false;
    }
  }

  /** Also while the application is busy, since that is what keeps the history of a watch without a name. */
  async #keepAcknowledging(): Promise<void> {
    const { signal } = this.#stop;
    for (let due = 0; !signal.aborted; await sleep(ACKNOWLEDGE_MS, signal).catch(() => undefined)) {
      const hasNews = this.#id === undefined && this.#handled.lastCommit !== this.#reported;
      if ((this.#manualAck && this.#isOwing) || (!hasNews && now() < due)) continue;
      try {
        due = now() + (await this.#report(this.#handled, signal)) - ACKNOWLEDGE_MS;
      } catch (error) {
        // The next time makes up for any other. If the history has gone, the feed says so.
        if (this.#id === undefined && (error instanceof Invalid || error instanceof Forbidden)) {
          this.#refusal = error;
          return;
        }
      }
    }
  }

  /** Says how soon to do so again. */
  async #report(position: Position, signal?: AbortSignal): Promise<number> {
    for (let calls = 1; ; calls++) {
      const { stale, againMs } = await this.#reportOnce(position, signal);
      if (!stale) return againMs;
      if (this.#stop.signal.aborted) throw new Invalid(SUPERSEDED);
      checkStaleCalls(calls);
    }
  }

  async #reportOnce({ cursor, lastCommit }: Position, signal?: AbortSignal): Promise<pb.Acknowledged> {
    const request = {
      watch: { ...this.#feed.request, cursor },
      lastCommit: this.#id === undefined ? lastCommit : "",
      id: this.#id,
    };
    const check = ({ error }: pb.Acknowledged): void => {
      if (error) throw errorOf(error);
    };
    const answer = await this.#gateways.ask(pb.GatewayService.acknowledge, request, { signal, check });
    if (!this.#stop.signal.aborted) this.#feed.hear(answer.heard);
    if (!answer.stale) this.#reported = lastCommit;
    return answer;
  }
}

function requestOf(options: WatchOptions, patient: boolean): pb.WatchRequest {
  checkOptions(options, [...RANGE_OPTIONS, "since", "part", "parts", "name", "keepMs", "manualAck", "signal"]);
  const [part, parts] = [count("part", options.part ?? 0), count("parts", options.parts ?? 1, 1)];
  if (part >= parts) throw new Invalid(`there is no part ${part} of ${parts}: they count from zero`);
  if (options.name === "") throw new Invalid("a watch's name cannot be empty");
  const { start, end } = rangeOf(options);
  const name = text("name", options.name ?? "");
  const keepMs = BigInt(
    options.keepMs === undefined ? 0 : milliseconds("keepMs", options.keepMs, 1, Number.MAX_SAFE_INTEGER),
  );
  return {
    start,
    end,
    ...sinceOf(options.since),
    part,
    parts,
    name,
    keepMs,
    patient,
    messageBytes: MESSAGE_BYTES,
    acknowledged: "",
    quietSince: "",
    heard: 0n,
  };
}

function sinceOf(given: unknown): { cursor?: string; after?: bigint } {
  // A timestamp that has been through JSON is a string of digits, which no cursor is.
  const since = typeof given === "string" && /^\d+$/.test(given) ? BigInt(given) : given;
  if (since === undefined) return {};
  if (typeof since === "string" && since) return { cursor: since };
  if (typeof since === "bigint" && BigInt.asUintN(64, since) === since) return { after: since };
  return refuse("since", "a cursor, or a timestamp as a bigint", given);
}
