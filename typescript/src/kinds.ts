/** Turns the gateway's errors into this package's. */

import * as errors from "./errors.js";
import type * as pb from "./protocol.js";

const KINDS: Partial<Record<string, typeof errors.LeaseholdError>> = {
  invalid: errors.Invalid,
  locked: errors.Locked,
  lock_timeout: errors.LockTimeout,
  unexpected: errors.Unexpected,
  insufficient: errors.Insufficient,
  conflict: errors.Conflict,
  deadlock: errors.Deadlock,
  rolled_back: errors.RolledBack,
  expired: errors.Expired,
  overloaded: errors.Overloaded,
  unavailable: errors.Unavailable,
  disk_full: errors.DiskFull,
  too_old: errors.TooOld,
  damaged: errors.Damaged,
  forbidden: errors.Forbidden,
  incompatible: errors.Incompatible,
  detached: errors.Detached,
  already_resumed: errors.AlreadyResumed,
  committed: errors.AlreadyCommitted,
  replaced: errors.HandleReplaced,
};

/** What the gateway said about the next attempt. */
export const advice = new WeakMap<errors.LeaseholdError, pb.Retry>();

export function errorOf({ kind, message, transient, keys, holder, retry }: pb.Error): errors.LeaseholdError {
  const error = new (KINDS[kind] ?? errors.LeaseholdError)(message, { transient });
  error.keys = keys;
  if (holder) Object.assign(error, { holder: holder.transaction, holderName: holder.name });
  if (retry) advice.set(error, retry);
  return error;
}

/** Another gateway may not give this error. The nodes may refuse one gateway's certificate or version. */
export function mayBeTheGateways(error: unknown): error is errors.LeaseholdError {
  return (
    error instanceof errors.Unavailable || error instanceof errors.Forbidden || error instanceof errors.Incompatible
  );
}

export function clientClosed(): errors.Invalid {
  return new errors.Invalid("the client is closed");
}

/** For the answers that carry their own error. */
export function check({ error }: { error?: pb.Error | undefined }): void {
  if (error) throw errorOf(error);
}
