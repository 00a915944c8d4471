/** Lets the conformance suite use this package, as conformance/README.md describes. */

import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import * as lh from "leasehold";

type Options = Record<string, unknown>;
type Pairs = [string, string | boolean][];

const POSITIONAL = ["key", "keys", "expected", "groups", "value", "amount", "handle", "token", "cursor"];
const LAST_POSITIONAL: Partial<Record<string, string>> = {
  skipLocked: "limit",
  detach: "ttlMs",
  extend: "ttlMs",
  keep: "name",
  dropSnapshot: "name",
};
const KINDS: Partial<Record<string, string>> = {
  AlreadyCommitted: "committed",
  HandleReplaced: "replaced",
  CommitUnknown: "unknown",
  TimeoutError: "cancelled",
  URIError: "application",
};

const objects = new Map<string, unknown>();
const buffers: Buffer[] = [];
const errors = new Map<unknown, unknown>();
/** Their work is to count as the one that has done that. */
const givenUp = new Set<unknown>();
const plans = new Map<unknown, string>();
const blocks = new Map<unknown, { stop: AbortController; resolve: () => void; reject: (error: unknown) => void }>();

const camel = (name: string) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
const snake = (name: string) => name.replace(/(?<=.)[A-Z]/g, "_$&").toLowerCase();
const say = (message: Options) => console.log(JSON.stringify(toJson(message)));

function bytes(text: unknown): Buffer {
  const buffer = Buffer.from(text as string, "latin1");
  buffers.push(buffer);
  return buffer;
}

function toJson(value: unknown): unknown {
  if (typeof value === "bigint") return String(value);
  if (typeof value !== "object" || value === null) return value;
  if (Buffer.isBuffer(value)) return value.toString("latin1");
  if (Array.isArray(value)) return value.map(toJson);
  if ("key" in value && "value" in value) return toJson([value.key, value.value]);
  if (value.constructor !== Object) return String(objects.set(String(objects.size), value).size - 1);
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [snake(name), toJson(field)]));
}

function fromJson(name: string, value: unknown): unknown {
  if (["key", "value", "start", "end", "prefix"].includes(name)) return bytes(value);
  if (name === "keys") return (value as string[]).map(bytes);
  if (name === "publish") return new Map((value as Pairs).map(([key, one]) => [bytes(key), bytes(one)]));
  if (name === "groups") return (value as Pairs[]).map((group) => fromJson("expected", group));
  if (name === "amount" || (["since", "at"].includes(name) && /^\d+$/.test(value as string)))
    return BigInt(value as string);
  if (name === "at" && (value as string).endsWith("+00:00")) return new Date(value as string);
  if (name !== "expected") return value;
  const pairs = value as Pairs;
  if (pairs.every(([, one]) => one === true)) return pairs.map(([key]) => bytes(key));
  return new Map(
    pairs.map(([key, one]) => [bytes(key), one === true ? lh.ANY : one === false ? lh.ABSENT : bytes(one)]),
  );
}

/** The ways to wait for a rollback of the work's own. */
const WAITS: Partial<Record<string, (rollback: Promise<void>) => Promise<unknown>>> = {
  awaited_later: (rollback) => sleep(500).then(() => rollback),
  second_handler: (rollback) => (rollback.catch(console.error), rollback),
  with_timeout: (rollback) => Promise.race([rollback, sleep(600_000, null, { ref: false })]),
  beside_another: (rollback) => Promise.allSettled([rollback, sleep(50)]),
};

async function armWatchdog(plan: string, txn: lh.Transaction): Promise<unknown> {
  switch (plan) {
    case "task": {
      // The work waits for the first of the two, and the payment wins as the rollback begins.
      const paid = new AbortController();
      const payment = once(paid.signal, "abort");
      const watchdog = sleep(50).then(() => {
        paid.abort();
        return txn.rollback();
      });
      await Promise.race([payment, watchdog]);
      return sleep(500);
    }
    case "slow_task": {
      // The payment wins after the rollback, while the watchdog sends an alert.
      const paid = new AbortController();
      const watchdog = async () => {
        await sleep(50);
        await txn.rollback();
        paid.abort();
        await sleep(600_000, null, { ref: false });
      };
      return Promise.race([once(paid.signal, "abort"), watchdog()]);
    }
    case "failing_task": {
      const watchdog = async () => {
        await sleep(50);
        await txn.rollback();
        throw new lh.Unavailable("the payment is slow", { transient: true });
      };
      return Promise.race([sleep(600_000, null, { ref: false }), watchdog()]);
    }
    case "timer":
      return new Promise<void>((fired) => setTimeout(() => void txn.rollback().then(() => fired()), 50));
    case "cancelled_task":
      return sleep(50, null, { signal: AbortSignal.abort() }).then(() => txn.rollback(), Boolean);
    default:
      clearTimeout(setTimeout(() => void txn.rollback(), 50));
      return undefined;
  }
}

function block(
  id: number,
  db: lh.Client,
  call: "transaction" | "run" | "resume" | "snapshot",
  { handle, ...rest }: Options,
) {
  const stop = new AbortController();
  const options = { ...rest, signal: stop.signal };
  const work = async (txn: unknown) => {
    await new Promise<void>((resolve, reject) => {
      blocks.set(txn, { stop, resolve, reject });
      say({ id, work: txn });
    });
    if (givenUp.has(txn)) await (txn as lh.Transaction).giveBack();
    const plan = plans.get(txn);
    if (plan) await (WAITS[plan]?.((txn as lh.Transaction).rollback()) ?? armWatchdog(plan, txn as lh.Transaction));
  };
  if (call === "snapshot") return db.snapshot(work, options);
  return call === "resume" ? db.resume(handle as string, work, options) : db[call](work, options);
}

async function read(rows: AsyncIterator<lh.Row>, count: unknown): Promise<lh.Row[]> {
  const all = [];
  for (let next; all.length !== count && !(next = await rows.next()).done;) all.push(next.value);
  return all;
}

const stall = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

async function keepBusy(until: number, roundMs: number): Promise<void> {
  while (performance.now() < until) {
    stall(roundMs);
    await new Promise(setImmediate);
  }
}

function perform(id: number, target: unknown, call: string, { cancelAfterMs, ...options }: Options): unknown {
  const own = blocks.get(target);
  switch (call) {
    case "connect": {
      const { gateways, ...rest } = options;
      return new lh.Client(gateways as string[], rest);
    }
    case "transaction":
    case "run":
    case "resume":
    case "snapshot":
      return block(id, target as lh.Client, call, options);
    case "leave":
      errors.set("application", new URIError());
      errors.set("unavailable", new lh.Unavailable("from the payment", { transient: true }));
      if (options.error === null) own?.resolve();
      else own?.reject(errors.get(options.error));
      return;
    case "rollback":
    case "giveBack":
      if (!options.asWatchdog) givenUp.add(target);
      return (target as lh.Transaction)[call]();
    case "plan":
      plans.set(target, options.how as string);
      return;
    case "stall":
      stall(options.forMs as number);
      return (target as lh.Transaction).leaseLost;
    case "busy":
      return keepBusy(performance.now() + (options.forMs as number), options.roundMs as number);
    case "reuse": // `answer` does that after every call.
      return;
    case "sleep":
      return sleep(options.forMs as number);
    case "putAll":
      for (const [key, value] of options.rows as Pairs) (target as lh.Transaction).put(bytes(key), bytes(value));
      return;
    case "read":
      return read(target as AsyncIterator<lh.Row>, options.count);
    case "next":
      return (target as lh.Watch).next().then(({ value }) => value);
  }
  if (typeof cancelAfterMs === "number") {
    if (own) setTimeout(() => own.stop.abort(new DOMException("", "TimeoutError")), cancelAfterMs);
    else options.signal = AbortSignal.timeout(cancelAfterMs);
  }
  const member = (target as Options)[call];
  const names = [...POSITIONAL, LAST_POSITIONAL[call] ?? ""].filter((name) => name in options);
  const rest = Object.entries(options).filter(([name]) => !names.includes(name));
  const given = [...names.map((name) => options[name]), ...(rest.length > 0 ? [Object.fromEntries(rest)] : [])];
  return typeof member === "function" ? member.apply(target, given) : member;
}

async function answer(request: { id: number; on: string; call: string; with: Options }): Promise<void> {
  const { id } = request;
  try {
    const options = Object.entries(request.with).map(([name, value]) => [camel(name), fromJson(name, value)] as const);
    const result = perform(id, objects.get(request.on), camel(request.call), Object.fromEntries(options));
    for (const buffer of buffers.splice(0)) buffer.fill("reused");
    say({ id, ok: await result });
  } catch (error) {
    errors.set(id, error);
    const { name, message, transient, keys, holder, holderName, token } = error as lh.CommitUnknown;
    say({ id, error: { kind: KINDS[name] ?? snake(name), message, transient, keys, holder, holderName, token } });
  }
}

say({ features: ["stall", "reuse", "renewal", "cancel", "tasks", "races", "event_loop", "multiplex", "keep_alive"] });
for await (const line of createInterface(process.stdin)) void answer(JSON.parse(line) as never);
process.exit();
