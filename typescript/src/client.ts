import { LeaseholdError, TooOld } from "./errors.js";
import { endpointsOf, Gateways } from "./gateways.js";
import { advice, check } from "./kinds.js";
import { Link } from "./link.js";
import { noteCommit } from "./order.js";
import * as pb from "./protocol.js";
import { randomId } from "./random.js";
import { type NamedSnapshot, OpenSnapshots, Snapshot, snapshotOf } from "./snapshot.js";
import { now, sleep } from "./time.js";
import { Transaction } from "./transaction.js";
import {
  checkOptions,
  count,
  flag,
  keyOf,
  milliseconds,
  RANGE_OPTIONS,
  rangeOf,
  refuse,
  text,
  valueOf,
} from "./values.js";
import type { Data, PutOptions, ScanOptions } from "./values.js";
import { Watch, type WatchOptions } from "./watch.js";

/** An open hold, and what it publishes under a key. */
export interface FoundHold {
  value: Buffer;
  /** Zero if only a resumer keeps it, or it may have run out while the answer was on its way. */
  leftMs: number;
  /** It works for as long as the one that the detach gave, but is spelled differently. */
  handle: string;
}

export interface CallOptions {
  signal?: AbortSignal;
}

interface Settings {
  /** What operators see beside the locks. */
  name?: string;
  /** How long locks outlive this process's last sign of life. The default is 5,000. */
  leaseMs?: number;
  /** How long a lock call waits in line. The default is 30,000. */
  lockWaitMs?: number;
  /** A transaction is rolled back this long after its first lock request, however alive it is. */
  maxHoldMs?: number;
}

export interface ClientOptions extends Settings {
  /** How long a call waits on silent gateways, and how long a lost commit is asked after. The default is 10,000. */
  timeoutMs?: number;
  /** A `client` folder from `leasehold certs`. The default is `LEASEHOLD_TLS`. */
  tls?: string;
}

export interface ResumeOptions extends CallOptions {
  /** The commit fails as `Conflict` if what the transaction has read or scanned has changed. */
  serializable?: boolean;
  /** A W3C `traceparent`, under which the gateway exports the transaction's spans. */
  traceparent?: string | null;
}

export interface TransactionOptions extends Settings, ResumeOptions {
  /** The start timestamp never moves. */
  pinned?: boolean;
}

export interface RunOptions extends TransactionOptions {
  /** The default is 10. */
  attempts?: number;
}

export interface SnapshotOptions extends CallOptions {
  /** A timestamp, a time, or the name of a snapshot that is kept. The default is now. */
  at?: bigint | Date | string;
  /** The one that issued the timestamp. A restored cluster needs it, unless this client has a snapshot open there. */
  cluster?: string;
}

export type Work<T> = (txn: Transaction) => Promise<T> | T;
export type Outcome = "committed" | "rolled_back" | "undecided";

const SETTINGS = ["name", "leaseMs", "lockWaitMs", "maxHoldMs"];
const TRANSACTION_OPTIONS = [...SETTINGS, "pinned", "serializable", "traceparent", "signal"];
const RUN_OPTIONS = [...TRANSACTION_OPTIONS, "attempts"];
const OUTCOMES: Partial<Record<pb.Outcome_State, Outcome>> = {
  [pb.Outcome_State.COMMITTED]: "committed",
  [pb.Outcome_State.ROLLED_BACK]: "rolled_back",
  [pb.Outcome_State.UNDECIDED]: "undecided",
};

/** Pings are answered from the event loop, so one that is blocked for a whole lease loses its locks. */
export class Client {
  readonly #gateways: Gateways;
  readonly #snapshots = new OpenSnapshots();
  readonly #settings: Settings;

  /** Connects at its first call. The default is `LEASEHOLD_GATEWAY`, or else `127.0.0.1:7500`. */
  constructor(gateways?: string | readonly string[], options: ClientOptions = {}) {
    checkOptions(options, [...SETTINGS, "timeoutMs", "tls"]);
    const { timeoutMs = 10_000, tls, ...settings } = options;
    const timeout = milliseconds("timeoutMs", timeoutMs, 1);
    const endpoints = endpointsOf(
      gateways ?? (process.env.LEASEHOLD_GATEWAY || "127.0.0.1:7500"),
      text("tls", tls ?? "") || process.env.LEASEHOLD_TLS,
      timeout,
    );
    this.#gateways = new Gateways(endpoints, timeout);
    this.#settings = settings;
    this.#optionsOf({});
  }

  /** Runs `work` once and commits, or rolls back if it throws. */
  async transaction<T>(work: Work<T>, options: TransactionOptions = {}): Promise<T> {
    checkWork(work, options, TRANSACTION_OPTIONS);
    const txn = new Transaction(new Link(this.#gateways, this.#optionsOf(options)));
    return txn.perform(work, options.signal);
  }

  /** Runs `work` and commits, again after transient errors, but never if it has committed or may have. */
  async run<T>(work: Work<T>, options: RunOptions = {}): Promise<T> {
    checkWork(work, options, RUN_OPTIONS);
    const { signal } = options;
    const [attempts, shared] = [count("attempts", options.attempts ?? 10, 1), this.#optionsOf(options)];
    const rerun: pb.Rerun = { token: "", state: Buffer.alloc(0) };
    for (let failures = 1; ; failures++) {
      const link = new Link(this.#gateways, shared);
      const txn = new Transaction(link);
      try {
        return await txn.perform(work, signal, async () => {
          if (rerun.token || rerun.state.length > 0) await txn.call({ rerun });
          rerun.token = "";
        });
      } catch (error) {
        if (!(error instanceof LeaseholdError)) throw error;
        error.transient &&= txn.mayRunAgain;
        if (!error.transient || failures >= attempts) throw error;
        const retry = advice.get(error);
        rerun.token ||= link.token;
        rerun.state = retry?.state ?? rerun.state;
        await sleep(retry?.afterMs ?? Math.random() * 2 ** Math.min(failures + 1, 10), signal);
      }
    }
  }

  /**
   * Takes over a detached transaction, runs `work` and commits.
   * Unless it commits, rolls back or detaches, the hold is given back and the handle works again.
   */
  resume(handle: string, work?: undefined, options?: ResumeOptions): Promise<void>;
  resume<T>(handle: string, work: Work<T>, options?: ResumeOptions): Promise<T>;
  async resume(handle: string, work: Work<unknown> = () => undefined, options: ResumeOptions = {}): Promise<unknown> {
    checkWork(work, options, ["serializable", "traceparent", "signal"]);
    const resume = text("a handle", handle);
    const link = new Link(this.#gateways, this.#optionsOf(options));
    const txn = new Transaction(link);
    return txn.perform(work, options.signal, () => txn.call({ resume }));
  }

  /** Keeps a detached transaction for at least `ttlMs` from now, under the same handle. Gives the time that it has left. */
  async extend(handle: string, ttlMs: number, options: CallOptions = {}): Promise<number> {
    checkOptions(options, ["signal"]);
    const request = { handle: text("a handle", handle), ttlMs: milliseconds("ttlMs", ttlMs), restarts: false };
    return this.#gateways.extend(request, options.signal);
  }

  /** The open hold that publishes the key. After its end, or once it has withdrawn the row, `null`. */
  async findHold(key: Data, options: CallOptions = {}): Promise<FoundHold | null> {
    checkOptions(options, ["signal"]);
    const [request, began] = [{ key: keyOf(key) }, now()];
    const found = await this.#gateways.ask(pb.GatewayService.findHold, request, { ...options, check });
    const leftMs = Math.max(Math.floor(began + found.leftMs - now()), 0);
    return found.value ? { value: found.value, leftMs, handle: found.handle } : null;
  }

  /** What a new transaction could `take` from a counter now: its value, less all that is reserved. */
  async available(key: Data, options: CallOptions = {}): Promise<bigint> {
    checkOptions(options, ["signal"]);
    const request = { key: keyOf(key) };
    return (await this.#gateways.ask(pb.GatewayService.getAvailable, request, { ...options, check })).amount;
  }

  /** Reads the latest committed value. */
  get(key: Data, options?: CallOptions): Promise<Buffer | null> {
    return this.transaction((txn) => txn.get(key), options);
  }

  /** Writes one row in a transaction of its own. */
  async put(key: Data, value: Data, options: PutOptions & CallOptions = {}): Promise<void> {
    checkOptions(options, ["ttlMs", "signal"]);
    const { ttlMs, signal } = options;
    const [ownKey, ownValue] = [keyOf(key), valueOf(value)];
    return this.run((txn) => txn.put(ownKey, ownValue, { ttlMs }), { signal });
  }

  async delete(key: Data, options?: CallOptions): Promise<void> {
    const ownKey = keyOf(key);
    return this.run((txn) => txn.delete(ownKey), options);
  }

  async add(key: Data, amount: number | bigint, options?: CallOptions): Promise<void> {
    const ownKey = keyOf(key);
    return this.run((txn) => txn.add(ownKey, amount), options);
  }

  /** The keys of a range that are locked. For a seat map, ask this first and scan afterwards. */
  async held(options: Omit<ScanOptions, "reverse"> & CallOptions = {}): Promise<Buffer[]> {
    checkOptions(options, [...RANGE_OPTIONS, "limit", "signal"]);
    const held = rangeOf(options);
    const { rows } = await this.transaction((txn) => txn.call({ held }), { signal: options.signal });
    return rows?.rows.map((row) => row.key) ?? [];
  }

  /** Calls `read` once, with the committed state at one timestamp. That stays readable until it returns. */
  async snapshot<T>(read: (snapshot: Snapshot) => Promise<T> | T, options: SnapshotOptions = {}): Promise<T> {
    checkWork(read, options, ["at", "cluster", "signal"]);
    const at = snapshotOf(options.at);
    const snapshot = { ...at, cluster: this.#snapshots.clusterOf(at.timestamp, options.cluster) };
    const work: Work<T> = async (txn) => {
      const opened = new Snapshot(txn, await txn.call({ snapshot }));
      this.#snapshots.add(opened);
      try {
        return await read(opened);
      } finally {
        this.#snapshots.delete(opened);
      }
    };
    // It has no locks, so a pause need not end it.
    return this.transaction(work, { leaseMs: 600_000, signal: options.signal });
  }

  /** Those that have been given a name. */
  async snapshots(options: CallOptions = {}): Promise<NamedSnapshot[]> {
    checkOptions(options, ["signal"]);
    const { snapshots } = await this.#gateways.ask(pb.GatewayService.listSnapshots, {}, options);
    return snapshots.map((one) => ({ ...one, ageMs: Number(one.ageMs), leftMs: Number(one.leftMs) }));
  }

  /** Says whether there was one of that name. */
  async dropSnapshot(name: string, options: CallOptions = {}): Promise<boolean> {
    text("a name", name);
    checkOptions(options, ["signal"]);
    const { snapshots, heard } = await this.#gateways.ask(pb.GatewayService.listSnapshots, {}, options);
    const found = snapshots.find((one) => one.name === name);
    if (!found) return false;
    // With these, a copy that a gateway completes late undoes no later `keep`.
    const request = { name, timestamp: found.timestamp, heard };
    return (await this.#gateways.ask(pb.GatewayService.dropSnapshot, request, options)).existed;
  }

  /** The commits to a range. Without `since` or a known `name`, those from when this resolves. */
  watch(options: WatchOptions = {}): Promise<Watch> {
    return Watch.open(this.#gateways, this.#snapshots, options);
  }

  /** What became of a transaction, whichever client ran it. */
  outcome(token: string, options: CallOptions = {}): Promise<Outcome> {
    return this.#outcome(token, false, options);
  }

  /** Like `outcome`, but rolls an undecided transaction back, so the answer is final. */
  settle(token: string, options: CallOptions = {}): Promise<Outcome> {
    return this.#outcome(token, true, options);
  }

  /** Rolls open transactions back, gives resumed holds back, and closes watches. */
  close(): Promise<void> {
    return this.#gateways.close();
  }

  async #outcome(token: string, settle: boolean, options: CallOptions): Promise<Outcome> {
    checkOptions(options, ["signal"]);
    const request = { token: text("a token", token), settle };
    const answer = await this.#gateways.ask(pb.GatewayService.getOutcome, request, options).catch((error: unknown) => {
      // The work may have committed.
      if (error instanceof LeaseholdError) error.transient = false;
      throw error;
    });
    const outcome = OUTCOMES[answer.state];
    if (!outcome) throw new TooOld("the store no longer remembers that transaction, or it was another cluster's");
    noteCommit(answer.timestamp);
    return outcome;
  }

  #optionsOf(own: TransactionOptions): pb.Options {
    const maxHoldMs = own.maxHoldMs ?? this.#settings.maxHoldMs;
    return {
      name: text("name", own.name ?? this.#settings.name ?? ""),
      // To the gateway, zero would mean the default.
      leaseMs: milliseconds("leaseMs", own.leaseMs ?? this.#settings.leaseMs ?? 5000, 1),
      lockWaitMs: milliseconds("lockWaitMs", own.lockWaitMs ?? this.#settings.lockWaitMs ?? 30_000),
      maxHoldMs: maxHoldMs === undefined ? undefined : BigInt(milliseconds("maxHoldMs", maxHoldMs)),
      pinned: flag("pinned", own.pinned),
      serializable: flag("serializable", own.serializable),
      traceparent: text("traceparent", own.traceparent ?? ""),
      pingMs: Math.ceil(this.#gateways.timeoutMs / 4),
      // It sends nothing ahead of an answer.
      commitDespiteErrors: true,
      takesSplitValues: true,
      runId: randomId(),
      attempt: 0,
    };
  }
}

function checkWork(work: unknown, options: unknown, known: string[]): void {
  if (typeof work !== "function") refuse("the work", "a function", work);
  checkOptions(options, known);
}
