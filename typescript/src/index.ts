export { Client } from "./client.js";
export type { CallOptions, ClientOptions, Outcome, RunOptions, TransactionOptions, Work } from "./client.js";
export * from "./errors.js";
export type { Transaction, WaitOptions } from "./transaction.js";
export { ABSENT, ANY } from "./values.js";
export type { Data, Expectations, Expected, Keys, Range, Row, ScanOptions } from "./values.js";
export type { Commit, Watch, WatchOptions } from "./watch.js";
