export { Client } from "./client.js";
export type {
  CallOptions,
  ClientOptions,
  FoundHold,
  Outcome,
  ResumeOptions,
  RunOptions,
  SnapshotOptions,
  TransactionOptions,
  Work,
} from "./client.js";
export * from "./errors.js";
export type { NamedSnapshot, Snapshot } from "./snapshot.js";
export type { DetachOptions, Transaction, Waited, WaitOptions } from "./transaction.js";
export { ABSENT, ANY } from "./values.js";
export type { Data, Expectations, Expected, Keys, PutOptions, Range, Row, ScanOptions } from "./values.js";
export type { Commit, Watch, WatchOptions } from "./watch.js";
