/** What the application passes in. It is checked and copied here, before any of it reaches a transaction. */

import { inspect } from "node:util";
import { Invalid } from "./errors.js";
import type * as pb from "./protocol.js";

/** A key or a value. Text is stored as UTF-8, and everything comes back as a `Buffer`. */
export type Data = string | Uint8Array;

/** Expects that there is no such row. */
export const ABSENT: unique symbol = Symbol("ABSENT");
/** Accepts whatever the row holds. */
export const ANY: unique symbol = Symbol("ANY");

export type Expected = Data | typeof ABSENT | typeof ANY;
export type Expectations = ReadonlyMap<Data, Expected> | Readonly<Record<string, Expected>>;
export type Keys = readonly Data[] | ReadonlySet<Data>;

export interface Row<Value = Buffer | null> {
  key: Buffer;
  value: Value;
}

/** The keys from `start` up to, but not including, `end`, that begin with `prefix`. */
export interface Range {
  start?: Data;
  end?: Data;
  prefix?: Data;
}

export interface ScanOptions extends Range {
  limit?: number;
  /** The highest key comes first, so `limit` takes the last rows. */
  reverse?: boolean;
}

export interface PutOptions {
  /** The row is deleted this long after the commit, unless it is written again. */
  ttlMs?: number;
}

// The gateway ends a transaction that writes more, so such a write must not get there.
const MAX_KEY_BYTES = 4 << 10;
const MAX_VALUE_BYTES = 1 << 20;
const MAX_PUBLISHED_BYTES = 256 << 10;
const MAX_UINT32 = 2 ** 32 - 1;

/** @internal */
export function refuse(what: string, wanted: string, given: unknown): never {
  const shown = inspect(given, { depth: 0, maxStringLength: 40, maxArrayLength: 4, breakLength: Infinity });
  throw new Invalid(`${what} must be ${wanted}, not ${shown}`);
}

function isPlainObject(given: unknown): given is Record<string, unknown> {
  return Object.prototype.toString.call(given) === "[object Object]";
}

/** @internal A misspelt option would otherwise be ignored. */
export function checkOptions(given: unknown, known: readonly string[]): void {
  if (!isPlainObject(given)) refuse("the options", "an object", given);
  for (const name in given) {
    if (!known.includes(name)) throw new Invalid(`there is no option \`${name}\` here, only ${known.join(", ")}`);
  }
  if (given.signal !== undefined && !(given.signal instanceof AbortSignal)) {
    refuse("signal", "an AbortSignal", given.signal);
  }
}

/** @internal */
export function text(what: string, given: unknown): string {
  if (typeof given !== "string") refuse(what, "a string", given);
  if (!given.isWellFormed()) throw new Invalid(`${what} has half of a surrogate pair, which UTF-8 cannot store`);
  return given;
}

/** @internal */
export function flag(what: string, given: unknown = false): boolean {
  return typeof given === "boolean" ? given : refuse(what, "true or false", given);
}

/** @internal */
export function count(what: string, given: unknown, least = 0): number {
  if (typeof given === "number" && Number.isInteger(given) && given >= least && given <= MAX_UINT32) return given;
  return refuse(what, `a whole number from ${least} to ${MAX_UINT32}`, given);
}

/** @internal */
export function milliseconds(what: string, given: unknown, least = 0, most = MAX_UINT32): number {
  if (typeof given === "number" && given >= least) return Math.ceil(Math.min(given, most));
  return refuse(what, `a number of milliseconds, ${least} or more`, given);
}

/** @internal */
export function int64(what: string, given: unknown): bigint {
  const exact = typeof given === "number" && Number.isSafeInteger(given) ? BigInt(given) : given;
  if (typeof exact === "bigint" && BigInt.asIntN(64, exact) === exact) return exact;
  return refuse(what, "a safe integer, or a bigint that fits in 64 bits", given);
}

function bytes(what: string, given: unknown, most: number): Buffer {
  if (typeof given !== "string" && !(given instanceof Uint8Array)) refuse(what, "a string or a Uint8Array", given);
  const copy = typeof given === "string" ? Buffer.from(text(what, given)) : Buffer.from(given);
  if (copy.length > most) throw new Invalid(`${what} has ${copy.length} bytes, and the limit is ${most}`);
  return copy;
}

/** @internal */
export function keyOf(given: unknown): Buffer {
  const key = bytes("a key", given, MAX_KEY_BYTES);
  if (key.length === 0) throw new Invalid("a key cannot be empty");
  return key;
}

/** @internal */
export function valueOf(given: unknown): Buffer {
  return bytes("a value", given, MAX_VALUE_BYTES);
}

/** @internal */
export function ttlOf(options: PutOptions): bigint | undefined {
  checkOptions(options, ["ttlMs"]);
  const { ttlMs } = options;
  if (ttlMs === undefined) return undefined;
  if (typeof ttlMs === "number" && ttlMs > 0 && ttlMs <= 3650 * 86_400_000) return BigInt(Math.ceil(ttlMs));
  return refuse("ttlMs", "a number of milliseconds above zero and at most 3,650 days", ttlMs);
}

function isList(given: unknown): given is Iterable<unknown> {
  return Array.isArray(given) || given instanceof Set;
}

/** @internal */
export function keysOf(given: unknown): Buffer[] {
  return isList(given) ? Array.from(given, keyOf) : refuse("the keys", "an array or a Set", given);
}

function pairsOf(what: string, given: unknown): Iterable<[unknown, unknown]> {
  if (given instanceof Map) return given as Map<unknown, unknown>;
  if (isPlainObject(given) && !(Symbol.iterator in given)) return Object.entries(given);
  return refuse(what, "an object or a Map from keys to values", given);
}

/** @internal */
export function publishedOf(given: unknown = {}): pb.Row[] {
  const rows = Array.from(pairsOf("publish", given), ([key, value]) => ({ key: keyOf(key), value: valueOf(value) }));
  const size = rows.reduce((sum, { key, value }) => sum + key.length + value.length, 0);
  if (size <= MAX_PUBLISHED_BYTES) return rows;
  throw new Invalid(`a set of published rows of ${size} bytes is over the limit of ${MAX_PUBLISHED_BYTES}`);
}

/** @internal */
export function expectationsOf(given: unknown): pb.LockKey[] {
  return Array.from(pairsOf("the expectations", given), ([name, expected]) => {
    const key = keyOf(name);
    if (expected === ANY) return { key };
    if (expected === ABSENT) return { key, absent: {} };
    return { key, equals: bytes("an expectation other than ABSENT or ANY", expected, MAX_VALUE_BYTES) };
  });
}

/** @internal An object lists its array indices first, and ascending, in whatever order they were written. */
export function checkOrdered(given: unknown): void {
  const names = isPlainObject(given) ? Object.keys(given) : [];
  const [first = ""] = names;
  if (names.length > 1 && /^(0|[1-9]\d*)$/.test(first) && Number(first) < MAX_UINT32) {
    throw new Invalid(`an object does not keep a key like "${first}" in its place, so give the expectations as a Map`);
  }
}

/** @internal */
export function lockKeysOf(given: unknown): pb.LockKey[] {
  return given instanceof Map || isPlainObject(given) ? expectationsOf(given) : keysOf(given).map((key) => ({ key }));
}

/** @internal */
export const RANGE_OPTIONS = ["start", "end", "prefix"];

/** @internal */
export function rangeOf(range: ScanOptions): { start: Buffer; end?: Buffer; limit?: bigint } {
  const bound = (what: string, given: unknown = ""): Buffer => bytes(what, given, MAX_VALUE_BYTES);
  const [start, prefix] = [bound("start", range.start), bound("prefix", range.prefix)];
  const ends = [prefixEnd(prefix), range.end === undefined ? undefined : bound("end", range.end)];
  return {
    start: start.compare(prefix) > 0 ? start : prefix,
    end: ends.filter((end) => end !== undefined).sort((a, b) => a.compare(b))[0],
    limit: range.limit === undefined ? undefined : BigInt(count("limit", range.limit)),
  };
}

/** @internal */
export function scanOf(range: ScanOptions): pb.Scan {
  checkOptions(range, [...RANGE_OPTIONS, "limit", "reverse"]);
  return { ...rangeOf(range), onePage: false, reverse: flag("reverse", range.reverse) };
}

/** The first key after all that begin with `prefix`, if there is one. */
function prefixEnd(prefix: Buffer): Buffer | undefined {
  const last = prefix.findLastIndex((byte) => byte !== 0xff);
  return last < 0 ? undefined : Buffer.concat([prefix.subarray(0, last), Buffer.of(prefix.readUInt8(last) + 1)]);
}

/** @internal */
export function rowOf({ key, value }: pb.Row): Row {
  return { key, value: value ?? null };
}
