/**
 * A transaction, as the application sees it.
 *
 * Invariant: from when a commit is sent until its outcome is known, every error is `CommitUnknown`.
 *
 * Invariant: `perform` ends well only if the transaction has committed or detached, or the work itself has given it up.
 *
 * Invariant: no handle is given for a hold that may have run out while the answer was on its way.
 *
 * No commit or detach that changes anything is sent without a token, with which any gateway can `Finish` it.
 */

import { Block } from "./block.js";
import {
  AlreadyCommitted,
  CommitUnknown,
  Detached,
  HandleReplaced,
  Incompatible,
  Invalid,
  RolledBack,
  Unavailable,
} from "./errors.js";
import { clientClosed, errorOf } from "./kinds.js";
import type { Call, Link } from "./link.js";
import { lastCommit, noteCommit } from "./order.js";
import type * as pb from "./protocol.js";
import type { Answer } from "./stream.js";
import { now } from "./time.js";
import * as values from "./values.js";
import type { Data, Expectations, Keys, PutOptions, Row, ScanOptions } from "./values.js";

const PART_BYTES = 1 << 20;
/** At least what a key and its value take in a message, beyond their own bytes. */
const FRAMING_BYTES = 24;
const EMPTY = Buffer.alloc(0);
/** A gateway that would drop the rows to publish fails at the mark that closes this. */
const NO_SCAN = 2 ** 32 - 1;

export interface WaitOptions {
  /** How long to wait while another holds a row. Zero does not wait. The default is the client's `lockWaitMs`. */
  waitMs?: number;
}

export interface DetachOptions {
  /** Rows that everybody sees for as long as the hold has their keys, which must have no committed row. */
  publish?: Readonly<Record<string, Data>> | ReadonlyMap<Data, Data>;
}

/** A call's wait in line. */
export interface Waited {
  ms: number;
  key: Buffer;
  /** The transaction that was in the way at first, as `leasehold locks` shows it. */
  holder: string;
  holderName: string | undefined;
}

/**
 * A transaction is `open` until it is committed or given up, even if it has failed.
 * It `mayBeFound` once a first detach that publishes has been sent. Somebody may buy that hold, so nothing here ends it.
 */
type State = "open" | "inDoubt" | "mayBeFound" | "committed" | "detached" | "rolledBack";

/** Reads see the committed state at one timestamp, and the transaction's own writes. It takes one call at a time. */
export class Transaction {
  readonly #link: Link;
  #state: State = "open";
  #writes: pb.Write[] = [];
  #hasWritten = false;
  #scans = 0;
  #isBusy = false;
  readonly #block = new Block();
  /** Each call of `rollback` and `giveBack`. */
  readonly #givenUp: { byWork: boolean }[] = [];
  /** While it is open, why it cannot commit. Afterwards, why its commit failed. A signal's reason can be any value. */
  #failure: { error: unknown } | undefined;
  #committing: Promise<void> | undefined;
  #commitTs: bigint | null = null;
  /** Why no gateway could tell what became of its commit. */
  #doubt = "";

  /** @internal */
  constructor(link: Link) {
    this.#link = link;
  }

  /** Reads without a lock. */
  async get(key: Data): Promise<Buffer | null> {
    return (await this.batchGet([key]))[0] ?? null;
  }

  /** One value for each key, in the order asked. */
  async batchGet(keys: Keys): Promise<(Buffer | null)[]> {
    const answers = await this.#callInParts(keys, (keys) => ({ get: { keys } }));
    return answers.flatMap(valuesOf);
  }

  /** The rows of a range, in key order. */
  async scan(range: ScanOptions = {}): Promise<Row<Buffer>[]> {
    return scannedOf(await this.call({ scan: values.scanOf(range) }));
  }

  /** Like `scan`, but keeps only a page at a time. Calls may be made between rows, and it shows no later write. */
  scanIter(range: ScanOptions = {}): AsyncGenerator<Row<Buffer>, void> {
    const open = values.scanOf(range);
    this.#checkReady();
    this.#writes.push({ key: EMPTY, scan: { id: ++this.#scans, open } });
    return this.#rowsOf(this.#scans);
  }

  /** Locks all the keys or none, and gives their values. */
  async lock(keys: Keys, options: WaitOptions = {}): Promise<(Buffer | null)[]> {
    const all = values.keysOf(keys).map((key) => ({ key }));
    return valuesOf(await this.#lock({ keys: all, waitMs: this.#waitMs(options) }));
  }

  /** Like `lock`, but fails with `Unexpected` as soon as a row is not as expected. */
  async lockIf(expected: Expectations, options: WaitOptions = {}): Promise<(Buffer | null)[]> {
    values.checkOrdered(expected);
    return valuesOf(await this.#lock({ keys: values.expectationsOf(expected), waitMs: this.#waitMs(options) }));
  }

  /** Locks the first `limit` keys that nobody holds and that are as expected, without waiting. */
  async skipLocked(keys: Keys | Expectations, limit: number): Promise<Row[]> {
    values.checkOrdered(keys);
    return rowsOf(await this.#lock({ keys: values.lockKeysOf(keys), skipLocked: values.count("limit", limit) }));
  }

  /** Locks the first group whose keys are all free and as expected, without waiting. Gives its index, or `null`. */
  async lockFirst(groups: readonly (Keys | Expectations)[]): Promise<number | null> {
    if (!Array.isArray(groups)) values.refuse("the groups", "an array", groups);
    const all = Array.from(groups, values.lockKeysOf);
    return (await this.#lock({ keys: all.flat(), groupSizes: all.map((group) => group.length) })).rows?.group ?? null;
  }

  /** Frees the keys and drops their writes. A resumed hold keeps its own until this detaches or commits. */
  async unlock(keys: Keys): Promise<void> {
    await this.#callInParts(keys, (keys) => ({ unlock: { keys } }));
  }

  /** Buffers a write. */
  put(key: Data, value: Data, options: PutOptions = {}): void {
    this.#write({ key: values.keyOf(key), value: values.valueOf(value), ttlMs: values.ttlOf(options) });
  }

  delete(key: Data): void {
    this.#write({ key: values.keyOf(key) });
  }

  /** Adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero. */
  add(key: Data, amount: number | bigint): void {
    this.#write({ key: values.keyOf(key), add: values.int64("an amount", amount) });
  }

  /** Reserves part of a counter under the lease, or fails with `Insufficient`. The commit subtracts it. */
  async take(key: Data, amount: number | bigint, options: WaitOptions = {}): Promise<void> {
    const take = { key: values.keyOf(key), amount: values.int64("an amount", amount), waitMs: this.#waitMs(options) };
    if (take.amount < 0n) throw new Invalid("a negative amount cannot be taken");
    await this.#alone(async () => {
      await this.#call({ take });
      this.#hasWritten = true;
    });
  }

  /** The timestamp of all that the transaction reads. A lock call may move it up. */
  async startTs(): Promise<bigint> {
    return (await this.call({ startTs: {} })).startTs ?? 0n;
  }

  /** A name under which any client can ask for the outcome. Costs a round trip unless a key is locked. */
  async token(): Promise<string> {
    if (!this.#link.token) await this.call({ token: {} });
    return this.#link.token;
  }

  /** The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts. */
  get leaseLost(): boolean {
    return this.#state !== "open" || this.#failure !== undefined || this.#link.leaseLost;
  }

  /** How long the last call stood in line, and for whom, if it did. */
  get waited(): Waited | undefined {
    const { waited } = this.#link;
    return (
      waited?.holder && {
        ms: waited.ms,
        key: waited.key,
        holder: waited.holder.transaction,
        holderName: waited.holder.name,
      }
    );
  }

  /** For a resumed hold: what `detach` will give. If that fails, either this works or the old handle. */
  get nextHandle(): string | undefined {
    return this.#link.resumed?.nextHandle;
  }

  /**
   * Keeps the locks and the writes for `ttlMs`, with no process to renew them, and gives the handle to resume.
   * It first locks the rows that are written, and fails as a commit would. What it accepts can commit.
   *
   * Others can find a hold that publishes, so such a first detach is not rolled back if it gets no answer. It fails
   * with `CommitUnknown`.
   */
  async detach(ttlMs: number, options: DetachOptions = {}): Promise<string> {
    values.checkOptions(options, ["publish"]);
    const detach = { ttlMs: values.milliseconds("ttlMs", ttlMs), publish: values.publishedOf(options.publish) };
    return this.#alone(async () => {
      if (!this.#link.token) await this.#call({ token: {} });
      if (detach.publish.length > 0) this.#writes.push({ key: EMPTY, scan: { id: NO_SCAN } });
      if (detach.publish.length > 0 && !this.#link.resumed) return this.#publish(detach);
      const began = now();
      const recover = async (): Promise<Answer | undefined> => {
        const late = await this.#link.finish("detach").catch(() => undefined);
        return late?.handle === undefined ? undefined : late;
      };
      const after = detach.publish.length > 0 ? lastCommit() : 0n;
      let answer = await this.#exchange({ detach, after }).catch(async (error: unknown) => {
        const late = await recover();
        if (!late) throw error;
        return late;
      });
      if ((answer.ended ?? answer.error)?.kind === "unavailable") answer = (await recover()) ?? answer;
      const { handle = "" } = this.#check(answer);
      await this.#confirm(answer, began).catch((error: unknown) => {
        this.#fail(error);
        throw error;
      });
      // A rollback that crossed the answer ends a first hold.
      if (this.#state !== "open" && !this.#link.resumed) this.#checkOpen();
      this.#close("detached");
      return handle;
    });
  }

  /**
   * Gives the commit timestamp, or `null` if there was nothing to commit.
   * A second call gives the first one's result, and asks again if that was `CommitUnknown`.
   */
  async commit(): Promise<bigint | null> {
    this.#committing ??= this.#commit().finally(() => (this.#committing = undefined));
    await this.#committing;
    if (this.#state === "rolledBack" && this.#failure) throw this.#failure.error;
    if (this.#state !== "committed") this.#checkOpen();
    return this.#commitTs;
  }

  /**
   * Frees the locks. It does not undo a commit.
   * It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
   * The block then fails, unless the function that it was given calls this or `giveBack` itself.
   */
  rollback(): Promise<void> {
    this.#givenUp.push({ byWork: this.#block.hasCalled(ROLLBACK) });
    return this.#rollBack();
  }

  /** Leaves a resumed hold as it was detached, and rolls any other transaction back. It never fails. */
  giveBack(): Promise<void> {
    this.#givenUp.push({ byWork: this.#block.hasCalled(GIVE_BACK) });
    return this.#giveBack();
  }

  async #rollBack(): Promise<void> {
    if (!this.#link.resumed) return this.#giveBack();
    if (this.#state === "inDoubt") await this.#committing;
    if (this.#state === "committed") throw new AlreadyCommitted("the hold has committed");
    if (this.#state === "detached") this.#checkOpen();
    if (!(this.#state === "open" && (await this.#end("rollback")))) await this.#finishRollback();
    this.#link.resumed = undefined;
  }

  /** @internal Runs `first` and the work, and then commits, or gives back after an error. */
  async perform<T>(
    work: (txn: this) => Promise<T> | T,
    signal?: AbortSignal,
    first?: () => Promise<unknown>,
  ): Promise<T> {
    const { gateways } = this.#link;
    gateways.checkOpen();
    signal?.throwIfAborted();
    const abort = (): void => this.#fail(signal?.reason);
    const user = { close: () => this.#fail(clientClosed()) };
    signal?.addEventListener("abort", abort);
    gateways.users.add(user);
    try {
      if (first) await first();
      const result = await this.#block.run(work, this);
      if (this.#state === "rolledBack" && this.#givenUp.length > 0) this.#checkGivenUpByWork();
      else if (this.#state !== "detached") await this.commit();
      return result;
    } catch (error) {
      await this.#giveBack();
      throw error;
    } finally {
      signal?.removeEventListener("abort", abort);
      gateways.users.delete(user);
    }
  }

  /** @internal */
  call(call: Call): Promise<Answer> {
    return this.#alone(() => this.#call(call));
  }

  /** @internal */
  get mayRunAgain(): boolean {
    const mayBeDone = this.#commitTs !== null || this.#isUnknown || this.#state === "detached";
    return !mayBeDone && this.#givenUp.every((call) => call.byWork);
  }

  get #isUnknown(): boolean {
    return this.#state === "inDoubt" || this.#state === "mayBeFound";
  }

  #checkGivenUpByWork(): void {
    if (this.#givenUp.some((call) => call.byWork)) return;
    const who = "code outside the block's own function";
    if (!this.#link.resumed) throw new RolledBack(`${who} has rolled the transaction back`);
    throw new Unavailable(`${who} has given the hold up, but it may still be there`, { transient: true });
  }

  /** Starts the ttl again if half of the hold's time may have gone. */
  async #confirm({ handle = "", leftMs }: Answer, began: number): Promise<void> {
    if (now() < began + leftMs / 2) return;
    await this.#link.gateways.extend({ handle, ttlMs: 1, restarts: true }).catch((error: unknown) => {
      // Somebody has found it, or had its handle beforehand.
      if (!(error instanceof AlreadyCommitted || error instanceof HandleReplaced)) throw error;
    });
  }

  /** A first detach with rows. */
  async #publish(detach: pb.Detach): Promise<string> {
    this.#checkOpen();
    this.#state = "mayBeFound";
    const began = now();
    let answer: Answer | undefined;
    try {
      answer = await this.#exchange({ detach, after: lastCommit() });
      if (answer.publishedBy) noteCommit(answer.publishedBy);
      if (answer.handle !== undefined) await this.#confirm(answer, began);
    } catch (error) {
      if (answer && error instanceof RolledBack) {
        this.#close("rolledBack", { error });
        throw error;
      }
      answer = undefined;
      if (error instanceof Error) this.#doubt = error.message;
    }
    if (!answer || answer.error?.kind === "unknown") {
      this.#close("mayBeFound");
      throw new CommitUnknown(this.#link.token, this.#doubt);
    }
    if (answer.handle !== undefined || answer.error?.kind === "committed") {
      this.#close("detached");
    } else {
      this.#state = "open";
      if (this.#givenUp.length > 0) await this.#giveBack();
    }
    return this.#check(answer).handle ?? "";
  }

  async #commit(): Promise<void> {
    if (this.#state === "open") {
      try {
        this.#checkReady();
        if (!this.#hasWritten && !this.#link.token) {
          // That only checks its reads, so a lost answer leaves nothing in doubt.
          if (this.#link.isSerializable) await this.call({ commit: {} });
          this.#close("committed");
          return;
        }
        if (!this.#link.token) await this.call({ token: {} });
        this.#checkOpen();
      } catch (error) {
        await this.#giveBack();
        this.#close("rolledBack", { error });
        return;
      }
      this.#state = "inDoubt";
      this.#conclude(await this.#exchange({ commit: {}, after: lastCommit() }).catch(() => undefined));
      this.#link.close();
    }
    const noteDoubt = (cause: unknown): undefined => {
      if (cause instanceof Error) this.#doubt = cause.message;
    };
    if (this.#state === "inDoubt") this.#conclude(await this.#link.finish("commit").catch(noteDoubt));
  }

  /** Takes the answer to its commit. */
  #conclude(answer: Answer | undefined): void {
    const error = answer?.error ?? answer?.ended;
    if (answer?.committed) {
      noteCommit((this.#commitTs = answer.committed.timestamp));
      this.#close("committed");
    } else if (error && error.kind !== "unknown") {
      this.#close("rolledBack", this.#failure ?? { error: errorOf(error) });
    }
  }

  async #giveBack(): Promise<void> {
    if (this.#state === "open" && !(await this.#end("giveBack"))) await this.#link.giveBackElsewhere();
  }

  /** Says whether its own stream has done that. */
  async #end(call: "rollback" | "giveBack"): Promise<boolean> {
    const mayAsk = !this.#isBusy && !this.#failure;
    this.#state = "rolledBack";
    this.#failure = undefined;
    const isDone = mayAsk && (await this.#link.end(call));
    this.#link.close();
    return isDone;
  }

  async #finishRollback(): Promise<void> {
    const answer = await this.#link.finish("rollback").catch((cause: unknown) => {
      if (this.#state === "inDoubt") throw new CommitUnknown(this.#link.token, this.#doubt);
      if (!(cause instanceof Unavailable)) throw cause;
      throw new Unavailable(`the hold may not have ended: ${cause.message}`, { transient: cause.transient, cause });
    });
    if (answer.error?.kind === "detached") this.#close("detached");
    if (answer.done && this.#state === "inDoubt") {
      this.#close("rolledBack", { error: new RolledBack("the hold has been rolled back") });
    }
    this.#check(answer);
  }

  #write(write: pb.Write): void {
    this.#checkReady();
    this.#writes.push(write);
    this.#hasWritten = true;
  }

  #waitMs(options: WaitOptions): number | undefined {
    values.checkOptions(options, ["waitMs"]);
    return options.waitMs === undefined ? this.#link.lockWaitMs : values.milliseconds("waitMs", options.waitMs);
  }

  #lock(lock: Partial<pb.Lock>): Promise<Answer> {
    return this.call({ lock: { keys: [], more: false, groupSizes: [], ...lock } });
  }

  #callInParts(keys: Keys, callOf: (keys: Buffer[]) => Call): Promise<Answer[]> {
    const parts = inParts(values.keysOf(keys), (key) => key.length);
    return this.#alone(async () => {
      const answers: Answer[] = [];
      try {
        for (const part of parts) answers.push(await this.#call(callOf(part)));
      } catch (error) {
        // Earlier parts have dropped their writes, or count as read, so that a resumer could write them unseen.
        if (answers[0] && (!answers[0].rows || this.#link.resumed)) this.#fail(error);
        throw error;
      }
      return answers;
    });
  }

  /** Calls are not queued: a lock call that was not awaited could then fail without stopping the commit. */
  async #alone<T>(calls: () => Promise<T>): Promise<T> {
    this.#checkReady();
    this.#isBusy = true;
    try {
      return await calls();
    } finally {
      this.#isBusy = false;
    }
  }

  async #call(call: Call): Promise<Answer> {
    this.#checkOpen();
    return this.#check(await this.#exchange(call));
  }

  async *#rowsOf(id: number): AsyncGenerator<Row<Buffer>, void> {
    let isOpen = true;
    try {
      while (isOpen) {
        const answer = await this.call({ nextPage: id });
        isOpen = answer.rows?.hasNextPage ?? false;
        yield* scannedOf(answer);
      }
    } finally {
      if (isOpen) this.#writes.push({ key: EMPTY, scan: { id } });
    }
  }

  /** Sends a call with the buffered writes, in messages that are small enough for the gateway. */
  async #exchange(call: Call): Promise<Answer> {
    const writes = inParts(this.#writes.splice(0), sizeOf);
    const messages: Call[] = writes.map((writes) => ({ writes }));
    const last = { ...call, ...messages.pop() };
    if (call.lock) {
      const parts = inParts(call.lock.keys, ({ key, equals }) => key.length + (equals?.length ?? 0));
      if (parts.length > 1) {
        messages.push(
          { writes: last.writes },
          ...parts.map((keys) => ({ lock: { keys, more: true, groupSizes: [] } })),
        );
        Object.assign(last, { writes: [], lock: { ...call.lock, keys: [] } });
      }
    }
    try {
      return await this.#link.exchange([...messages, last]);
    } catch (error) {
      if (this.#isUnknown) throw error;
      this.#fail(error);
      // The application may have ended it meanwhile, or aborted it. A resumer would take this error for its hold's end.
      if (this.#state === "rolledBack" && !this.#link.resumed) {
        throw new RolledBack("the transaction was ended during this call");
      }
      this.#checkOpen();
      throw error;
    }
  }

  #check(answer: Answer): Answer {
    const reported = answer.error ?? answer.ended;
    if (!reported) return answer;
    // This client sends no empty key, but a gateway of 0.4 takes a scan's mark for one.
    const isTooOld = answer.ended?.kind === "invalid" && reported.message.includes("key must not be empty");
    const error = isTooOld
      ? new Incompatible("the gateway is too old for this call: upgrade the gateways first")
      : errorOf(reported);
    if (answer.ended) this.#fail(error);
    throw error;
  }

  #checkReady(): void {
    this.#checkOpen();
    if (this.#isBusy) throw new Invalid("a transaction takes one call at a time, so await each");
  }

  #checkOpen(): void {
    switch (this.#state) {
      case "open":
        if (this.#failure) throw this.#failure.error;
        return;
      case "inDoubt":
      case "mayBeFound":
        throw new CommitUnknown(this.#link.token, this.#doubt);
      case "detached":
        throw new Detached("the transaction has been detached, and only its handle can resume it");
      default:
        throw new Invalid(`the transaction has ended${this.#commitTs === null ? "" : ": it has committed"}`);
    }
  }

  /** Breaks the stream. A commit or a detach that is under way then asks what became of it. */
  #fail(error: unknown): void {
    if (this.#state !== "open" && !this.#isUnknown) return;
    this.#failure ??= { error };
    this.#link.close();
  }

  #close(state: State, failure?: { error: unknown }): void {
    this.#state = state;
    this.#failure = failure;
    this.#link.close();
  }
}

// eslint-disable-next-line @typescript-eslint/unbound-method -- They are only looked for on the stack.
const { rollback: ROLLBACK, giveBack: GIVE_BACK } = Transaction.prototype;

/** At least one part, and none larger than `PART_BYTES` and one item. */
function inParts<Item>(items: Item[], sizeOf: (item: Item) => number): Item[][] {
  const parts: Item[][] = [];
  let [first, size] = [0, 0];
  items.forEach((item, index) => {
    if (size >= PART_BYTES) {
      parts.push(items.slice(first, index));
      [first, size] = [index, 0];
    }
    size += sizeOf(item) + FRAMING_BYTES;
  });
  return [...parts, items.slice(first)];
}

function rowsOf(answer: Answer): Row[] {
  return answer.rows?.rows.map(values.rowOf) ?? [];
}

function scannedOf(answer: Answer): Row<Buffer>[] {
  return answer.rows?.rows.map(({ key, value }) => ({ key, value: value ?? EMPTY })) ?? [];
}

function sizeOf({ key, value, scan }: pb.Write): number {
  return key.length + (value?.length ?? 0) + (scan?.open?.start.length ?? 0) + (scan?.open?.end?.length ?? 0);
}

function valuesOf(answer: Answer): (Buffer | null)[] {
  return answer.rows?.rows.map((row) => row.value ?? null) ?? [];
}
