/** One class for each way that a call can fail. Do work again only if its error is `transient`. */

export class LeaseholdError extends Error {
  /** Running the transaction again is safe, and may well succeed. */
  transient = false;
  /** The rows at fault, for `Locked`, `LockTimeout`, `Unexpected`, `Insufficient`, `Conflict` and `Damaged`. */
  keys: Buffer[] = [];
  /** For `Locked` and `LockTimeout`: the transaction that was in the way, as `leasehold locks` shows it. */
  declare holder?: string;
  declare holderName?: string;

  constructor(message: string, options?: { transient?: boolean; cause?: unknown }) {
    super(message, options);
    this.name = new.target.name;
    this.transient = options?.transient ?? false;
  }
}

/** The request breaks a limit or makes no sense. */
export class Invalid extends LeaseholdError {}

/** A lock call that would not wait met another holder. */
export class Locked extends LeaseholdError {}

/** The wait for a lock timed out. */
export class LockTimeout extends LeaseholdError {}

/** A row is not what `lockIf` expected. */
export class Unexpected extends LeaseholdError {}

/** A counter does not have enough left. */
export class Insufficient extends LeaseholdError {}

/** A row changed after a start timestamp that cannot move. */
export class Conflict extends LeaseholdError {}

/** The lock call was part of a cycle. The transaction keeps its earlier locks. */
export class Deadlock extends LeaseholdError {}

/** The transaction has lost its locks and can never commit. */
export class RolledBack extends LeaseholdError {}

/** The lease ran out, or `maxHoldMs`, or a hold's time. */
export class Expired extends RolledBack {}

/** The store refuses new work. */
export class Overloaded extends LeaseholdError {}

/** Most of a shard's disks are full. Reads, deletions and the transactions that had begun go on. */
export class DiskFull extends LeaseholdError {}

/** A gateway or a shard did not answer, or the client is closed. */
export class Unavailable extends LeaseholdError {}

/** The timestamp or outcome is older than the history that the store keeps. */
export class TooOld extends LeaseholdError {}

/** A row is damaged on every replica that answers. */
export class Damaged extends LeaseholdError {}

/** The certificate does not allow the call, or the nodes refuse the gateway's. */
export class Forbidden extends LeaseholdError {}

/** The nodes are of another cluster or version than the gateway. */
export class Incompatible extends LeaseholdError {}

/** The transaction has been detached, and only its handle can resume it. */
export class Detached extends LeaseholdError {}

/** Another has resumed the handle, and may yet commit the hold or give it back. Try again later. */
export class AlreadyResumed extends LeaseholdError {}

/** The hold has committed. */
export class AlreadyCommitted extends LeaseholdError {}

/** The hold has been detached again, and only its latest handle works. */
export class HandleReplaced extends LeaseholdError {}

/** The commit may have happened. Ask `Client.settle(error.token)` before doing the work again. */
export class CommitUnknown extends LeaseholdError {
  constructor(
    readonly token: string,
    why = "",
  ) {
    super(`the commit's outcome is unknown${why && ` (${why})`}; ask for the outcome of ${token}`);
  }
}
