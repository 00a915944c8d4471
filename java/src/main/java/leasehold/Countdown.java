package leasehold;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import leasehold.LeaseholdException.Cancelled;

/**
 * A timer that runs only while it is looked at every tick, so it stands still during a pause for garbage collection.
 * A plain one would fire ahead of the answers that have waited in a socket meanwhile.
 *
 * <p>Invariant: a wait runs nothing else on its thread. A {@link CompletableFuture}'s own {@code get} and {@code join} run a
 * fork-join worker's other tasks, which may then wait for the locks of the one beneath them.
 */
final class Countdown {
    static final long TICK_MS = 100;

    private long restNanos;
    private long lookedAt = System.nanoTime();

    Countdown(long ms) {
        restNanos = TimeUnit.MILLISECONDS.toNanos(ms);
    }

    long leftMs() {
        long now = System.nanoTime();
        restNanos -= Math.min(now - lookedAt, TimeUnit.MILLISECONDS.toNanos(2 * TICK_MS));
        lookedAt = now;
        return TimeUnit.NANOSECONDS.toMillis(restNanos);
    }

    /** Gives {@code null} once the time is up. The wait counts against the other too. */
    <T> T poll(BlockingQueue<T> from, Countdown other) {
        try {
            for (long left = leftMs(); left > 0; left = leftMs()) {
                other.leftMs();
                T value = from.poll(Math.min(left, TICK_MS), TimeUnit.MILLISECONDS);
                if (value != null) return value;
            }
            return null;
        } catch (InterruptedException e) {
            throw cancelled();
        }
    }

    /** Says whether it has ended in time, in whatever way. */
    boolean await(CompletableFuture<?> future) {
        return await(endOf(future));
    }

    boolean await(Semaphore end) {
        try {
            for (long left = leftMs(); left > 0; left = leftMs())
                if (end.tryAcquire(Math.min(left, TICK_MS), TimeUnit.MILLISECONDS)) return true;
            return end.tryAcquire();
        } catch (InterruptedException e) {
            throw cancelled();
        }
    }

    /** Gets one permit when the future ends. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static Semaphore endOf(CompletableFuture<?> future) {
        var end = new Semaphore(0);
        future.whenComplete((result, failure) -> end.release());
        return end;
    }

    /** Waits without a limit, also through an interrupt. */
    static <T> T join(CompletableFuture<T> future) {
        endOf(future).acquireUninterruptibly();
        return future.join();
    }

    static void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw cancelled();
        }
    }

    /** For cleaning up, which a thread that has been interrupted must do too. Only a second interrupt cuts it short. */
    static <T> T despiteInterrupt(Supplier<T> cleanUp) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            return cleanUp.get();
        } finally {
            if (wasInterrupted) Thread.currentThread().interrupt();
        }
    }

    void awaitDespiteInterrupt(CompletableFuture<?> future) {
        try {
            if (!future.isDone()) despiteInterrupt(() -> await(future));
        } catch (Cancelled e) {
            // The thread stays interrupted.
        }
    }

    private static Cancelled cancelled() {
        Thread.currentThread().interrupt();
        return new Cancelled();
    }
}
