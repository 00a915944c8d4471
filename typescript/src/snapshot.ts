import { types } from "node:util";
import type * as pb from "./protocol.js";
import type { Transaction } from "./transaction.js";
import { checkOptions, milliseconds, refuse, text } from "./values.js";
import type { Data, Keys, Row, ScanOptions } from "./values.js";

export interface NamedSnapshot {
  name: string;
  timestamp: bigint;
  ageMs: number;
  /** For how much longer it is kept. */
  leftMs: number;
  /** Its history has been given up. */
  lost: boolean;
}

/** The committed state at one timestamp. It takes one call at a time. */
export class Snapshot {
  readonly #reader: Transaction;
  readonly timestamp: bigint;
  /** The one that issued the timestamp. Save the two together. */
  readonly cluster: string;

  /** @internal */
  constructor(reader: Transaction, opened: pb.Response) {
    this.#reader = reader;
    this.timestamp = opened.startTs ?? 0n;
    this.cluster = opened.cluster;
  }

  get(key: Data): Promise<Buffer | null> {
    return this.#reader.get(key);
  }

  batchGet(keys: Keys): Promise<(Buffer | null)[]> {
    return this.#reader.batchGet(keys);
  }

  scan(range?: ScanOptions): Promise<Row<Buffer>[]> {
    return this.#reader.scan(range);
  }

  scanIter(range?: ScanOptions): AsyncGenerator<Row<Buffer>, void> {
    return this.#reader.scanIter(range);
  }

  /** Has the cluster keep it under this name, for `keepMs` or else a day. */
  async keep(name: string, options: { keepMs?: number } = {}): Promise<void> {
    checkOptions(options, ["keepMs"]);
    const keepMs = options.keepMs === undefined ? undefined : BigInt(milliseconds("keepMs", options.keepMs));
    await this.#reader.call({ keep: { name: text("a name", name), keepMs } });
  }
}

/** @internal */
export class OpenSnapshots extends Set<Snapshot> {
  /** Where a timestamp is from, if the application has said so or has a snapshot open there. */
  clusterOf(timestamp: bigint | undefined, given: unknown): string {
    return text("cluster", given ?? "") || ([...this].find((one) => one.timestamp === timestamp)?.cluster ?? "");
  }
}

/** @internal */
export function snapshotOf(given: unknown): Omit<pb.Snapshot, "cluster"> {
  // A timestamp that has been through JSON is a string of digits, which no name is.
  const at = typeof given === "string" && /^\d+$/.test(given) ? BigInt(given) : given;
  if (at === undefined) return {};
  if (typeof at === "string") return { name: text("a name", at) };
  if (typeof at === "bigint" && BigInt.asUintN(64, at) === at) return { timestamp: at };
  if (types.isDate(at) && !Number.isNaN(at.getTime())) return { unixMs: BigInt(Math.max(at.getTime(), 0)) };
  return refuse("at", "a timestamp as a bigint, a Date, or a snapshot's name", given);
}
