package leasehold;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import leasehold.LeaseholdException.Cancelled;
import leasehold.LeaseholdException.Forbidden;
import leasehold.LeaseholdException.Invalid;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.AdvanceRequest;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.Subscription;

/** Follows the commits to a range, whole and in timestamp order. */
public final class Watch implements AutoCloseable {
    // Invariant: no acknowledgement is past a commit that the application has yet to be done with.
    // Invariant: a watch that is closing repeats no call that a gateway has sent back, since that could undo a later
    // replay.

    private static final long ACKNOWLEDGE_MS = 250;
    private static final long LAST_ACKNOWLEDGEMENT_MS = 2000;
    /** gRPC shows only whole messages, so one must arrive within the timeout even on a slow link. */
    private static final int MESSAGE_BYTES = 16 << 10;

    /** One transaction's writes to the range, in key order. A null value is a deletion. The cursor goes on right after it. */
    public record Commit(long timestamp, String cursor, List<Row> writes) {
        public Commit {
            writes = List.copyOf(writes);
        }
    }

    private final Client client;
    private final AtomicReference<Subscription> subscription;
    private final boolean isNamed;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final CompletableFuture<Void> hasClosed = new CompletableFuture<>();

    /** Its holder may read, and has the next five fields. */
    private final ReentrantLock turn = new ReentrantLock();

    private final Feed feed;
    private final List<Commit> ready = new ArrayList<>();
    private int returned;
    /** The cursor of the last commit that has been returned, until the application asks for more. */
    private String given = "";
    /** What has closed it, so that asking again looks like no clean end. */
    private LeaseholdException failure;

    private volatile String cursor = "";
    /** The last handled that the cluster has heard of. */
    private volatile String reported = "";

    private volatile LeaseholdException refusal;

    Watch(Client client, Range keys, WatchOptions options) {
        if (keys.scan.getReverse() || keys.scan.hasLimit())
            throw new Invalid("a watch's range has no limit and no reverse");
        isNamed = !options.set.getName().isEmpty();
        if (options.set.getManualAck() && !isNamed) throw new Invalid("manualAck is for a watch with a name");
        var first = options.set.toBuilder().setStart(keys.scan.getStart()).setMessageBytes(MESSAGE_BYTES);
        if (keys.scan.hasEnd()) first.setEnd(keys.scan.getEnd());
        if (first.hasAfter()) first.setCluster(client.openSnapshots.clusterOf(first.getAfter(), first.getCluster()));
        this.client = client;
        subscription = new AtomicReference<>(first.setTimeoutMs(client.feeds.timeoutMs)
                .setGateways(client.feeds.size())
                .build());
        feed = new Feed(client, subscription);
    }

    /** The first message has a cursor and no commit. */
    void open() {
        feed.read(ready);
        cursor = feed.cursor();
        Threads.BACKGROUND.execute(() -> keepAdvancing(System.nanoTime()));
    }

    /**
     * Waits for a commit. Gives {@code null} once the watch or its client has been closed. After an interrupt,
     * {@link Unavailable} or a transient failure, the watch can be used again and misses nothing. Any other closes it, and is
     * thrown from then on.
     */
    public Commit next() {
        try {
            turn.lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Cancelled();
        }
        try {
            if (failure != null) throw failure;
            if (isClosed.get()) return null;
            String handled = given;
            given = "";
            if (!handled.isEmpty() && !subscription.get().getManualAck()) noteHandled(handled);
            while (refusal == null && returned == ready.size()) {
                ready.clear();
                returned = 0;
                cursor = feed.cursor();
                feed.read(ready);
            }
            if (refusal != null) throw refusal;
            Commit commit = ready.get(returned++);
            given = commit.cursor();
            cursor = given;
            return commit;
        } catch (LeaseholdException e) {
            if (failure == null && isClosed.get()) return null;
            if (!e.isTransient() && !(e instanceof Unavailable || e instanceof Cancelled)) {
                failure = e;
                close();
            }
            throw e;
        } finally {
            turn.unlock();
        }
    }

    /** Goes on after all that has been returned. It also moves while nothing commits. */
    public String cursor() {
        return cursor;
    }

    /** Moves the watch's name past a cursor. */
    public void acknowledge(String past) {
        if (!isNamed || past.isEmpty())
            throw new Invalid("only a watch with a name can acknowledge, and only a cursor that a watch has given");
        try {
            // After an unsafe recovery, a name takes no acknowledgement until a new stream has said where it is.
            unlessReading(() -> {
                if (!feed.hasStream() && !isClosed.get()) feed.read(ready);
            });
            advance(past, client.calls.timeoutMs);
        } catch (Unavailable e) {
            unlessReading(feed::drop);
            throw e;
        }
    }

    /** Tells the cluster how far a name has come, if it can. Otherwise the name's next run gets those commits again. */
    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            Countdown.join(hasClosed);
            return;
        }
        try {
            feed.close();
            if (hasNews()) Countdown.despiteInterrupt(() -> advance("", LAST_ACKNOWLEDGEMENT_MS));
        } catch (LeaseholdException e) {
            // Commits come at least once.
        } finally {
            client.watches.remove(this);
            hasClosed.complete(null);
        }
    }

    private void unlessReading(Runnable task) {
        if (!turn.tryLock()) return;
        try {
            task.run();
        } finally {
            turn.unlock();
        }
    }

    private void noteHandled(String handled) {
        subscription.updateAndGet(now -> now.toBuilder().setHandled(handled).build());
    }

    private boolean hasNews() {
        return isNamed && !subscription.get().getHandled().equals(reported);
    }

    /** Also while the application is busy, since that is what keeps the history of a watch without a name. */
    private void keepAdvancing(long dueAt) {
        if (isClosed.get()) return;
        long now = System.nanoTime();
        long afterMs = TimeUnit.NANOSECONDS.toMillis(dueAt - now);
        try {
            if (hasNews() || afterMs <= 0) afterMs = advance("", client.calls.timeoutMs) - ACKNOWLEDGE_MS;
        } catch (LeaseholdException e) {
            // The next time makes up for any other. If the history has gone, the feed says so.
            if (isNamed && (e instanceof Invalid || e instanceof Forbidden)) {
                refusal = e;
                return;
            }
        }
        long nextAt = now + TimeUnit.MILLISECONDS.toNanos(afterMs);
        Threads.inBackgroundAfter(ACKNOWLEDGE_MS, () -> keepAdvancing(nextAt));
    }

    /** Says how soon to do so again. */
    private int advance(String past, long limitMs) {
        for (Subscription sent = subscription.get(); ; ) {
            var request = AdvanceRequest.newBuilder()
                    .setSubscription(sent)
                    .setCursor(past)
                    .build();
            var answer = client.calls.ask(GatewayGrpc.getAdvanceMethod(), request, limitMs, any -> {});
            if (answer.hasError()) throw LeaseholdException.of(answer.getError());
            if (answer.getResume().isEmpty()) {
                if (!past.isEmpty()) noteHandled(past);
                reported = past.isEmpty() ? sent.getHandled() : past;
                return answer.getAgainMs();
            }
            if (isClosed.get())
                throw new Invalid(
                        "the watch is closed, and another has opened under its name, so it can no longer acknowledge");
            sent = sent.toBuilder().setResume(answer.getResume()).build();
        }
    }
}
