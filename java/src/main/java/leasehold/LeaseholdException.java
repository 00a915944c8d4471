package leasehold;

import java.util.List;
import leasehold.v1.Error;

/** Any failure of a call, with a subclass for each kind. Do work again only if its failure {@link #isTransient}. */
@SuppressWarnings("serial")
public class LeaseholdException extends RuntimeException {
    /** As the gateway gave it, or would have. */
    private Error details;

    LeaseholdException(String kind, String message) {
        super(message);
        details = Error.newBuilder().setKind(kind).setMessage(message).build();
    }

    /** As gRPC and the command's JSON name it. */
    public String kind() {
        return details.getKind();
    }

    /** Running the transaction again is safe, and may well succeed. */
    public boolean isTransient() {
        return details.getTransient();
    }

    /** The rows at fault, if any. */
    public List<Bytes> keys() {
        return details.getKeysList().stream().map(Bytes::new).toList();
    }

    /** The transaction that was in the way, as {@code leasehold locks} shows it, or empty. */
    public String holder() {
        return details.getHolder().getTransaction();
    }

    public String holderName() {
        return details.getHolder().getName();
    }

    final Error details() {
        return details;
    }

    /** Only for one that nobody else has seen yet. */
    final LeaseholdException asTransient(boolean isTransient) {
        details = details.toBuilder().setTransient(isTransient).build();
        return this;
    }

    /** One that invites no retry. That is a copy, since threads may share the original. */
    final LeaseholdException asFinal() {
        if (!isTransient()) return this;
        LeaseholdException copy = of(details).asTransient(false);
        copy.initCause(this);
        return copy;
    }

    /** Another gateway may do better. The nodes may refuse one's certificate or version. */
    final boolean mayBeTheGateways() {
        return this instanceof Unavailable || this instanceof Forbidden || this instanceof Incompatible;
    }

    static LeaseholdException of(Error given) {
        LeaseholdException made = of(given.getKind(), given.getMessage());
        made.details = given;
        return made;
    }

    static LeaseholdException of(String kind, String message) {
        return switch (kind) {
            case "invalid" -> new Invalid(message);
            case "locked" -> new Locked(message);
            case "lock_timeout" -> new LockTimeout(message);
            case "unexpected" -> new Unexpected(message);
            case "insufficient" -> new Insufficient(message);
            case "conflict" -> new Conflict(message);
            case "deadlock" -> new Deadlock(message);
            case "overloaded" -> new Overloaded(message);
            case "disk_full" -> new DiskFull(message);
            case "too_old" -> new TooOld(message);
            case "damaged" -> new Damaged(message);
            case "forbidden" -> new Forbidden(message);
            case "incompatible" -> new Incompatible(message);
            case "detached" -> new Detached(message);
            case "already_resumed" -> new AlreadyResumed(message);
            case "committed" -> new AlreadyCommitted(message);
            case "replaced" -> new HandleReplaced(message);
            case "rolled_back" -> new RolledBack(message);
            case "expired" -> new Expired(message);
            case "unavailable" -> new Unavailable(message);
            default -> new LeaseholdException(kind, message);
        };
    }

    /** The request breaks a limit or makes no sense. */
    public static final class Invalid extends LeaseholdException {
        Invalid(String message) {
            super("invalid", message);
        }
    }

    /** A lock call that would not wait met another holder. */
    public static final class Locked extends LeaseholdException {
        Locked(String message) {
            super("locked", message);
        }
    }

    /** The wait for a lock timed out. */
    public static final class LockTimeout extends LeaseholdException {
        LockTimeout(String message) {
            super("lock_timeout", message);
        }
    }

    /** A row is not what the lock call expected. */
    public static final class Unexpected extends LeaseholdException {
        Unexpected(String message) {
            super("unexpected", message);
        }
    }

    /** A counter has too little left. */
    public static final class Insufficient extends LeaseholdException {
        Insufficient(String message) {
            super("insufficient", message);
        }
    }

    /** A row changed after a start timestamp that cannot move. */
    public static final class Conflict extends LeaseholdException {
        Conflict(String message) {
            super("conflict", message);
        }
    }

    /** The lock call was part of a cycle. Earlier locks are kept. */
    public static final class Deadlock extends LeaseholdException {
        Deadlock(String message) {
            super("deadlock", message);
        }
    }

    /** The store refuses new work. */
    public static final class Overloaded extends LeaseholdException {
        Overloaded(String message) {
            super("overloaded", message);
        }
    }

    /** Most of a shard's disks are full. */
    public static final class DiskFull extends LeaseholdException {
        DiskFull(String message) {
            super("disk_full", message);
        }
    }

    /** The timestamp or outcome is older than the history that is kept. */
    public static final class TooOld extends LeaseholdException {
        TooOld(String message) {
            super("too_old", message);
        }
    }

    /** A row is damaged on every replica that answers. */
    public static final class Damaged extends LeaseholdException {
        Damaged(String message) {
            super("damaged", message);
        }
    }

    /** The certificate does not allow the call, or the nodes refuse the gateway's. */
    public static final class Forbidden extends LeaseholdException {
        Forbidden(String message) {
            super("forbidden", message);
        }
    }

    /** The nodes are of another cluster or version than the gateway. */
    public static final class Incompatible extends LeaseholdException {
        Incompatible(String message) {
            super("incompatible", message);
        }
    }

    /** Only its handle can go on with the transaction. */
    public static final class Detached extends LeaseholdException {
        Detached(String message) {
            super("detached", message);
        }
    }

    /** Another resumer has the hold, and may give it back. */
    public static final class AlreadyResumed extends LeaseholdException {
        AlreadyResumed(String message) {
            super("already_resumed", message);
        }
    }

    /** The hold has committed. */
    public static final class AlreadyCommitted extends LeaseholdException {
        AlreadyCommitted(String message) {
            super("committed", message);
        }
    }

    /** The hold has been detached again, under a new handle. */
    public static final class HandleReplaced extends LeaseholdException {
        HandleReplaced(String message) {
            super("replaced", message);
        }
    }

    /** The transaction has lost its locks, and can never commit. */
    public static class RolledBack extends LeaseholdException {
        RolledBack(String message) {
            this("rolled_back", message);
        }

        private RolledBack(String kind, String message) {
            super(kind, message);
        }
    }

    /** The lease ran out, or the longest hold, or a detached hold's time. */
    public static final class Expired extends RolledBack {
        /** For work to throw when its lease is lost. It is transient, so {@link Client#run} tries again. */
        public Expired(String message) {
            super("expired", message);
            asTransient(true);
        }
    }

    /** A gateway or a shard did not answer. */
    public static final class Unavailable extends LeaseholdException {
        /** For work to throw too. It is transient, so {@link Client#run} tries again. */
        public Unavailable(String message) {
            super("unavailable", message);
            asTransient(true);
        }
    }

    /** The thread was interrupted, and is still marked so. A transaction that fails with this has not committed. */
    public static final class Cancelled extends LeaseholdException {
        Cancelled() {
            super("cancelled", "the thread was interrupted");
        }
    }

    /** A commit, or a detach that publishes, may have happened. Settle it before doing the work again. */
    public static final class CommitUnknown extends LeaseholdException {
        private final String token;

        CommitUnknown(String token, String why) {
            super("unknown", "the outcome is unknown" + why + "; ask for the outcome of " + token);
            this.token = token;
        }

        public String token() {
            return token;
        }
    }
}
