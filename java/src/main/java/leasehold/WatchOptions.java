package leasehold;

import java.time.Duration;
import leasehold.LeaseholdException.Invalid;
import leasehold.v1.Subscription;

/** Where a watch begins, and who remembers how far it has come. Each method gives a copy. */
public final class WatchOptions {
    final Subscription set;

    private WatchOptions(Subscription.Builder set) {
        this.set = set.build();
    }

    /** Begins where its name has come to, or else now. */
    public static WatchOptions of() {
        return new WatchOptions(Subscription.newBuilder());
    }

    /** Goes on from a cursor. */
    public WatchOptions since(String cursor) {
        return new WatchOptions(set.toBuilder().setCursor(cursor));
    }

    /** Begins after a timestamp. A restored cluster takes it only while the client has a snapshot open there. */
    public WatchOptions after(long timestamp) {
        return after(timestamp, "");
    }

    /** The same on any cluster, since it names the one that issued the timestamp. */
    public WatchOptions after(long timestamp, String cluster) {
        return new WatchOptions(set.toBuilder().setAfter(timestamp).setCluster(Checks.text("a cluster", cluster)));
    }

    /** Takes one of so many shares of the transactions, counted from zero. Order holds only within a share. */
    public WatchOptions part(int part, int parts) {
        if (part < 0 || part >= parts)
            throw new Invalid("there is no part " + part + " of " + parts + ": they count from zero");
        return new WatchOptions(set.toBuilder().setPart(part).setParts(parts));
    }

    /** The cluster remembers how far a watch with a name has come, and keeps its history while it is away. */
    public WatchOptions name(String name) {
        if (name.isEmpty()) throw new Invalid("a watch's name cannot be empty");
        return new WatchOptions(set.toBuilder().setName(Checks.text("a name", name)));
    }

    /** How far a name may fall behind before its history is given up. The default is a day. */
    public WatchOptions keep(Duration length) {
        return new WatchOptions(set.toBuilder().setKeepMs(Checks.millis("the time to keep", length, 1)));
    }

    /** Only {@link Watch#acknowledge} moves the name past a commit. Otherwise asking for the next commit does. */
    public WatchOptions manualAck() {
        return new WatchOptions(set.toBuilder().setManualAck(true));
    }
}
