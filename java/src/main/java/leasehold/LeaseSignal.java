package leasehold;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The futures of {@link Transaction#whenLeaseLost}. Their stages are the application's, so they run in the background.
 *
 * <p>Invariant: they have completed before this client gives the locks up, and before it echoes a ping that takes the lease
 * back. Only a lease that runs out is left to a timer.
 */
final class LeaseSignal {
    static final CompletableFuture<Void> NOBODY_TO_TELL = CompletableFuture.completedFuture(null);
    /** How late that timer may be. */
    static final long LEAD_MS = 50;
    /** A stage that blocks holds the locks up for no longer. */
    static final long PATIENCE_MS = 1000;

    private final Set<CompletableFuture<Void>> listeners = ConcurrentHashMap.newKeySet();
    private volatile boolean isCalledOff;

    CompletableFuture<Void> listen() {
        var listener = new CompletableFuture<Void>();
        listeners.add(listener);
        if (isCalledOff) callOff();
        return listener;
    }

    /** Completes once their stages have run. */
    CompletableFuture<Void> fire() {
        if (listeners.isEmpty() || isCalledOff) return NOBODY_TO_TELL;
        var told = CompletableFuture.allOf(listeners.stream()
                .map(listener -> CompletableFuture.runAsync(() -> tell(listener), Threads.BACKGROUND))
                .toArray(CompletableFuture<?>[]::new));
        Threads.after(PATIENCE_MS, () -> told.complete(null));
        return told;
    }

    @SuppressWarnings("CollectionUndefinedEquality")
    private void tell(CompletableFuture<Void> listener) {
        listener.complete(null);
        listeners.remove(listener);
    }

    /** The transaction has committed or detached. */
    void callOff() {
        isCalledOff = true;
        for (var listener : listeners) Threads.BACKGROUND.execute(() -> listener.cancel(false));
    }
}
