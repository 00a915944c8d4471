package leasehold;

import java.util.concurrent.TimeUnit;

/** By both clocks, since only the wall clock counts suspended time. A step of that can only make a lease look shorter. */
record Moment(long nanos, long wallMs) {
    static Moment now() {
        return new Moment(System.nanoTime(), System.currentTimeMillis());
    }

    Moment plus(long ms) {
        return new Moment(nanos + TimeUnit.MILLISECONDS.toNanos(ms), wallMs + ms);
    }

    /** Until it comes. */
    long leftMs() {
        return Math.min(TimeUnit.NANOSECONDS.toMillis(nanos - System.nanoTime()), wallMs - System.currentTimeMillis());
    }
}
