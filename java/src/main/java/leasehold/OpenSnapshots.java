package leasehold;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/** A client's snapshots that have been neither closed nor dropped. */
final class OpenSnapshots {
    private final Set<Snapshot> all = Collections.newSetFromMap(new WeakHashMap<>());

    synchronized Snapshot add(Snapshot snapshot) {
        all.add(snapshot);
        return snapshot;
    }

    synchronized void remove(Snapshot snapshot) {
        all.remove(snapshot);
    }

    /** Where a timestamp is from, if the application has said so or has a snapshot open there. */
    synchronized String clusterOf(long timestamp, String given) {
        if (!given.isEmpty()) return given;
        for (Snapshot open : all) if (open.timestamp() == timestamp) return open.cluster();
        return "";
    }
}
