/**
 * The commits to a range, as the application sees them.
 *
 * Invariant: no acknowledgement is past a commit that the application has yet to be done with.
 *
 * Invariant: a watch that is closing repeats no call that a gateway has sent back, since that could undo a later replay.
 */

import { Forbidden, Invalid, LeaseholdError, Unavailable } from "./errors.js";
import { Feed } from "./feed.js";
import type { Gateways } from "./gateways.js";
import { errorOf } from "./kinds.js";
import * as pb from "./protocol.js";
import type { OpenSnapshots } from "./snapshot.js";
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
  /** A cursor, or a timestamp such as a snapshot's. */
  since?: string | bigint;
  /** The one that issued the timestamp. A restored cluster needs it, unless this client has a snapshot open there. */
  cluster?: string;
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

/** Iterates over commits, whole and in timestamp order. After `Unavailable` or a transient error it can be used again, and misses nothing. */
export class Watch implements AsyncIterableIterator<Commit> {
  readonly #gateways: Gateways;
  readonly #feed: Feed;
  readonly #subscription: pb.Subscription;
  readonly #signal: AbortSignal | undefined;
  readonly #stop = new AbortController();
  readonly #abort = (): void => void this.close();
  /** The next comes last. */
  #ready: Commit[] = [];
  #cursor = "";
  /** The cursor of the last commit that has been returned, until the application asks for more. */
  #given = "";
  /** The last `handled` that the cluster has heard of. */
  #reported = "";
  #refusal: Error | undefined;
  /** What has closed it, so that asking again looks like no clean end. */
  #failure: { error: unknown } | undefined;
  #turn: Promise<unknown> = Promise.resolve();
  /** How many reads are under way, or wait for their turn. */
  #readers = 0;
  #closing: Promise<void> | undefined;

  private constructor(gateways: Gateways, snapshots: OpenSnapshots, options: WatchOptions) {
    this.#gateways = gateways;
    this.#subscription = subscriptionOf(options, gateways, snapshots);
    this.#signal = options.signal;
    this.#feed = new Feed(gateways, this.#subscription, this.#stop.signal);
  }

  /** @internal */
  static async open(gateways: Gateways, snapshots: OpenSnapshots, options: WatchOptions): Promise<Watch> {
    const watch = new Watch(gateways, snapshots, options);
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
    watch.#cursor = watch.#feed.cursor;
    void watch.#keepAdvancing();
    return watch;
  }

  /** Goes on after all that has been returned. It also moves while nothing commits. */
  get cursor(): string {
    return this.#cursor;
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  next(): Promise<IteratorResult<Commit, undefined>> {
    return this.#inTurn(() => this.#next());
  }

  /** Leaving a `for await` loop by `break`, `return` or `throw` closes the watch. */
  async return(): Promise<IteratorResult<Commit, undefined>> {
    await this.close();
    return { done: true, value: undefined };
  }

  /** Moves the watch's name past `cursor`, or past all that has been returned. */
  async acknowledge(cursor?: string): Promise<void> {
    if (!this.#subscription.name) throw new Invalid("only a watch with a name can acknowledge");
    const past = text("a cursor", cursor ?? this.#cursor) || refuse("a cursor", "one that a watch has given", cursor);
    try {
      // After a repair, a name takes no acknowledgement until a stream has said where it is.
      if (!this.#closing && !this.#feed.isOpen && this.#readers === 0) await this.#inTurn(() => this.#feed.read());
      await this.#advance(past);
    } catch (error) {
      if (error instanceof Unavailable && this.#readers === 0) this.#feed.drop();
      throw error;
    }
  }

  /** Tells the cluster how far a name has come, if it can. Otherwise the name's next run gets those commits again. */
  close(): Promise<void> {
    return (this.#closing ??= this.#close());
  }

  /** Or the last acknowledgement of one that its signal has just stopped would be stale. */
  async #waitForEarlierRuns(): Promise<void> {
    const { name } = this.#subscription;
    for (const user of name ? [...this.#gateways.users] : []) {
      if (user instanceof Watch && user.#subscription.name === name) await user.#closing;
    }
  }

  #inTurn<T>(read: () => Promise<T>): Promise<T> {
    this.#readers++;
    const result = this.#turn.then(read).finally(() => this.#readers--);
    this.#turn = result.catch(() => undefined);
    return result;
  }

  get #hasNews(): boolean {
    return this.#subscription.name !== "" && this.#subscription.handled !== this.#reported;
  }

  async #close(): Promise<void> {
    this.#signal?.removeEventListener("abort", this.#abort);
    this.#stop.abort();
    if (this.#hasNews) {
      const late = new AbortController();
      await waitAtMost(LAST_ACKNOWLEDGEMENT_MS, this.#advance("", late.signal));
      late.abort();
    }
    this.#feed.drop();
    this.#gateways.users.delete(this);
  }

  async #next(): Promise<IteratorResult<Commit, undefined>> {
    if (this.#failure) throw this.#failure.error;
    try {
      for (;;) {
        this.#stop.signal.throwIfAborted();
        if (this.#refusal) throw this.#refusal;
        if (this.#given && !this.#subscription.manualAck) [this.#subscription.handled, this.#given] = [this.#given, ""];
        const value = this.#ready.pop();
        if (value) {
          this.#cursor = this.#given = value.cursor;
          return { done: false, value };
        }
        this.#ready = (await this.#feed.read()).reverse();
        if (this.#ready.length === 0) this.#cursor = this.#feed.cursor;
      }
    } catch (error) {
      if (!this.#closing) {
        if (error instanceof Unavailable || (error instanceof LeaseholdError && error.transient)) throw error;
        this.#failure = { error };
        await this.close();
        throw error;
      }
      await this.#closing;
      this.#signal?.throwIfAborted();
      return { done: true, value: undefined };
    }
  }

  /** Also while the application is busy, since that is what keeps the history of a watch without a name. */
  async #keepAdvancing(): Promise<void> {
    const { signal } = this.#stop;
    for (let due = 0; !signal.aborted; await sleep(ACKNOWLEDGE_MS, signal).catch(() => undefined)) {
      try {
        if (this.#hasNews || now() >= due) due = now() + (await this.#advance("", signal)) - ACKNOWLEDGE_MS;
      } catch (error) {
        // The next time makes up for any other. If the history has gone, the feed says so.
        if (this.#subscription.name && (error instanceof Invalid || error instanceof Forbidden)) {
          this.#refusal = error;
          return;
        }
      }
    }
  }

  /** Says how soon to do so again. */
  async #advance(cursor: string, signal?: AbortSignal): Promise<number> {
    const subscription = { ...this.#subscription };
    for (;;) {
      const answer = await this.#gateways.ask(pb.GatewayService.advance, { subscription, cursor }, { signal });
      if (answer.error) throw errorOf(answer.error);
      if (answer.resume.length === 0) {
        this.#reported = cursor || subscription.handled;
        if (cursor) this.#subscription.handled = cursor;
        return answer.againMs;
      }
      if (this.#stop.signal.aborted) throw new Invalid(SUPERSEDED);
      subscription.resume = answer.resume;
    }
  }
}

function subscriptionOf(options: WatchOptions, gateways: Gateways, snapshots: OpenSnapshots): pb.Subscription {
  checkOptions(options, [
    ...RANGE_OPTIONS,
    "since",
    "cluster",
    "part",
    "parts",
    "name",
    "keepMs",
    "manualAck",
    "signal",
  ]);
  const [part, parts] = [count("part", options.part ?? 0), count("parts", options.parts ?? 1, 1)];
  if (part >= parts) throw new Invalid(`there is no part ${part} of ${parts}: they count from zero`);
  if (options.name === "") throw new Invalid("a watch's name cannot be empty");
  const { start, end } = rangeOf(options);
  const name = text("name", options.name ?? "");
  const manualAck = flag("manualAck", options.manualAck);
  if (manualAck && !name) throw new Invalid("manualAck is for a watch with a name");
  const keepMs = BigInt(
    options.keepMs === undefined ? 0 : milliseconds("keepMs", options.keepMs, 1, Number.MAX_SAFE_INTEGER),
  );
  const since = sinceOf(options.since);
  return {
    start,
    end,
    ...since,
    cluster: snapshots.clusterOf(since.after, options.cluster),
    part,
    parts,
    name,
    keepMs,
    manualAck,
    messageBytes: MESSAGE_BYTES,
    timeoutMs: BigInt(Math.ceil(gateways.timeoutMs)),
    gateways: gateways.size,
    resume: Buffer.alloc(0),
    handled: "",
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
