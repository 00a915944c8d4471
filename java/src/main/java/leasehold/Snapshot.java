package leasehold;

import java.time.Duration;
import leasehold.v1.Keep;
import leasehold.v1.Request;
import leasehold.v1.Response;

/** The committed state at one timestamp, which stays readable until this is closed. */
public final class Snapshot extends Reader {
    /** One that the cluster keeps, for {@code left} more. If it is {@code lost}, its history has been given up. */
    public record Named(String name, long timestamp, Duration age, Duration left, boolean lost) {}

    private final long timestamp;
    private final String cluster;
    private final OpenSnapshots others;

    Snapshot(Session session, Response opened, OpenSnapshots others) {
        super(session);
        timestamp = opened.getStartTs();
        cluster = opened.getCluster();
        this.others = others;
    }

    public long timestamp() {
        return timestamp;
    }

    /** The one that issued the timestamp. Save the two together. */
    public String cluster() {
        return cluster;
    }

    @Override
    public void close() {
        others.remove(this);
        super.close();
    }

    /** Has the cluster keep it under a name, for up to 30 days. */
    public void keep(String name, Duration length) {
        var keep = Keep.newBuilder()
                .setName(Checks.text("a name", name))
                .setKeepMs(Checks.millis("the time to keep", length, 0));
        session.call(Request.newBuilder().setKeep(keep));
    }
}
