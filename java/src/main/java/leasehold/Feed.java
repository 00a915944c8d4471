package leasehold;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicReference;
import leasehold.LeaseholdException.Invalid;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.Commits;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.Subscription;

/**
 * A watch's stream of messages, which is opened again at another gateway if one fails. One thread reads it at a time.
 *
 * <p>Invariant: a stream is opened with the resume of the last message that was taken in.
 */
final class Feed {
    /** One stream. It is read only one message ahead, so a slow application holds the gateway back. */
    private static final class Source {
        final Connection at;
        final BlockingQueue<Connection.Event<Commits>> events = new LinkedTransferQueue<>();
        final Connection.OpenCall<Subscription, Commits> call;
        /** Of a commit that is not whole yet. */
        final List<Row> rows = new ArrayList<>();

        boolean isInValue;
        /** It runs on from one read to the next, since each may be interrupted sooner. Null after a message. */
        Countdown patience;

        Source(Connection at, Subscription subscription) {
            this.at = at;
            call = at.start(GatewayGrpc.getSubscribeMethod(), subscription, events);
        }
    }

    private final Client client;
    private final AtomicReference<Subscription> subscription;
    private volatile Source source;
    private volatile boolean isClosed;
    private String cursor = "";
    /** How many gateways in a row have refused it for good, with no progress between. */
    private int refusals;

    Feed(Client client, AtomicReference<Subscription> subscription) {
        this.client = client;
        this.subscription = subscription;
    }

    /** The last message's. */
    String cursor() {
        return cursor;
    }

    boolean hasStream() {
        return source != null;
    }

    /** Takes in one message, and adds its whole commits. It fails if no gateway gives one in time, or the feed has stalled. */
    void read(List<Watch.Commit> whole) {
        Pool pool = client.feeds;
        Countdown total = new Countdown(pool.timeoutMs);
        for (int failures = 0; ; ) {
            if (source == null) source = new Source(pool.acquire(), subscription.get());
            Source from = source;
            // A message comes every half second.
            if (from.patience == null) from.patience = new Countdown(Math.max(pool.timeoutMs, 1000));
            var event = isClosed ? null : from.patience.poll(from.events, total);
            from.patience = null;
            if (isClosed) {
                drop();
                throw new Invalid("the watch is closed");
            }
            Commits message = event == null || event.message() == null ? Commits.getDefaultInstance() : event.message();
            if (!message.getResume().isEmpty())
                subscription.updateAndGet(
                        now -> now.toBuilder().setResume(message.getResume()).build());
            if (event == null || event.message() == null || message.hasEnded()) {
                drop();
                var failure = event == null
                        ? from.at.silence()
                        : message.hasEnded()
                                ? LeaseholdException.of(message.getEnded())
                                : from.at.explain(event.status());
                if (!failure.mayBeTheGateways() && !failure.isTransient()) throw failure;
                client.calls.avoid(from.at.endpoint, true);
                failure = pool.moveOn(from.at, failure, event == null);
                refusals = failure.isTransient() ? 0 : refusals + 1;
                if (++failures == 1) total = new Countdown(pool.timeoutMs);
                if (refusals >= pool.size() || (failures >= pool.size() && total.leftMs() <= 0)) throw failure;
                Countdown.sleep(Pool.ROUND_PAUSE_MS);
            } else if (message.getAgain()) {
                drop();
            } else {
                from.call.askForMore();
                join(from, message, whole);
            }
            // That may come with the stream's end.
            if (message.hasStalled())
                throw new Unavailable("gateway " + from.at.endpoint.address + ": "
                        + message.getStalled().getMessage());
            if (!message.getCursor().isEmpty()) return;
        }
    }

    private void join(Source from, Commits message, List<Watch.Commit> whole) {
        if (!message.getCursor().isEmpty() && !message.getCursor().equals(cursor)) {
            cursor = message.getCursor();
            refusals = 0;
        }
        for (var part : message.getCommitsList()) {
            for (Row row : Row.listOf(part.getWritesList())) {
                Row begun = from.isInValue ? from.rows.remove(from.rows.size() - 1) : null;
                from.rows.add(
                        begun == null
                                ? row
                                : new Row(row.key(), new Bytes(begun.value().raw.concat(row.value().raw))));
                from.isInValue = false;
            }
            from.isInValue = part.getMoreOfValue();
            if (part.getMore()) continue;
            whole.add(new Watch.Commit(part.getCommitTs(), part.getCursor(), from.rows));
            from.rows.clear();
        }
    }

    void drop() {
        if (source != null) source.call.cancel();
        source = null;
    }

    /** Any thread may call this. It wakes the reader. */
    void close() {
        isClosed = true;
        Source from = source;
        if (from != null) from.call.cancel();
    }
}
