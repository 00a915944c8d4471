package leasehold;

import java.time.Duration;

/** Settings of a transaction. Each method gives a copy, and what is not set is as the client has it. */
public final class Options {
    private static final Options NONE = new Options(leasehold.v1.Options.newBuilder(), 0);

    final leasehold.v1.Options set;
    final int attempts;

    private Options(leasehold.v1.Options.Builder set, int attempts) {
        this.set = set.build();
        this.attempts = attempts;
    }

    /** With nothing set. */
    public static Options of() {
        return NONE;
    }

    /** What operators see beside the locks. */
    public Options name(String name) {
        return new Options(set.toBuilder().setName(Checks.text("a name", name)), attempts);
    }

    /** How long locks outlive this process's last sign of life. The default is 5 s. */
    public Options lease(Duration length) {
        return new Options(set.toBuilder().setLeaseMs(Checks.millis32("a lease", length, 1)), attempts);
    }

    /** How long a lock call waits in line. The default is 30 s. */
    public Options lockWait(Duration length) {
        return new Options(set.toBuilder().setLockWaitMs(Checks.millis32("a wait", length, 0)), attempts);
    }

    /** Rolls a transaction back this long after its first lock request, however alive it is. */
    public Options maxHold(Duration length) {
        return new Options(set.toBuilder().setMaxHoldMs(Checks.millis("the longest hold", length, 0)), attempts);
    }

    /** Keeps the start timestamp from moving. */
    public Options pinned() {
        return new Options(set.toBuilder().setPinned(true), attempts);
    }

    /** Makes the commit a conflict if what the transaction has read or scanned has changed. */
    public Options serializable() {
        return new Options(set.toBuilder().setSerializable(true), attempts);
    }

    /** The W3C parent under which the gateway exports the spans. A missing or malformed one is ignored. */
    public Options traceparent(String header) {
        return header == null ? this : new Options(set.toBuilder().setTraceparent(header), attempts);
    }

    /** How often {@link Client#run} tries at most. The default is 10. */
    public Options attempts(int count) {
        return new Options(set.toBuilder(), Checks.count("the number of attempts", count, 1));
    }

    Options over(Options defaults) {
        return new Options(defaults.set.toBuilder().mergeFrom(set), attempts > 0 ? attempts : defaults.attempts);
    }
}
