package leasehold;

import java.util.ArrayDeque;

/** When each message of a stream left. Only its event loop changes it. */
final class Departures {
    private final ArrayDeque<Moment> times = new ArrayDeque<>();
    private long forgotten;
    private volatile Moment oldest;

    void add() {
        times.add(Moment.now());
        oldest = times.element();
    }

    /** Forgets those before the last that the gateway has received, and says when that one left. */
    Moment confirm(long received) {
        for (; forgotten + 1 < received && times.size() > 1; forgotten++) times.remove();
        oldest = times.element();
        return times.element();
    }

    /** Since the last confirmed message left, or else the first. Zero until then. */
    long unconfirmedMs() {
        Moment since = oldest;
        return since == null ? 0 : -since.leftMs();
    }
}
