package leasehold;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.Error;
import leasehold.v1.Lock;
import leasehold.v1.LockKey;
import leasehold.v1.Member;
import leasehold.v1.Request;
import leasehold.v1.Response;
import leasehold.v1.Write;

/**
 * A transaction's way to a gateway: one stream, which carries one call at a time.
 *
 * <p>Invariant: every stream of a piece of work has a higher attempt, so the store ends what an earlier one left in its way.
 */
final class Link {
    /** A gateway sends no ping until a stream's first message is whole, so a larger one goes behind the options. */
    private static final int FIRST_BYTES = 4 << 10;

    /** Of the writes or the keys to lock in one message, which no echo can pass. */
    private static final int WRITE_BYTES = 32 << 10;
    /** How often more a first call is made after its stream has broken at the last gateway. A proxy may only have ended a connection. */
    private static final int REPEATS = 2;
    /** At least what an item takes in a message, beyond its own bytes. */
    private static final int FRAMING_BYTES = 8;

    final Pool pool;
    final leasehold.v1.Options options;
    final LeaseSignal signal = new LeaseSignal();
    private volatile int nextAttempt;
    private volatile Stream stream;
    private volatile Moment firstLockAt;
    private volatile boolean wasAnswered;
    private volatile boolean isGivenUp;
    private volatile boolean isClosed;

    Link(Pool pool, leasehold.v1.Options options, int firstAttempt) {
        this.pool = pool;
        this.options = options;
        nextAttempt = firstAttempt;
    }

    int nextAttempt() {
        return nextAttempt;
    }

    /** Unbounded until the transaction may have a lock. */
    long leaseLeftMs() {
        if (isGivenUp) return 0;
        return wasAnswered ? stream.leaseLeftMs() - LeaseSignal.LEAD_MS : Connection.MAX_LEASE_MS;
    }

    CompletableFuture<Void> whenLeaseLost() {
        var listener = signal.listen();
        follow(listener);
        return listener;
    }

    /** No timer counts the time for which the machine is suspended. */
    private void follow(CompletableFuture<Void> listener) {
        long leftMs = leaseLeftMs();
        if (listener.isDone()) return;
        if (leftMs > 0) Threads.after(Math.min(leftMs, Countdown.TICK_MS), () -> follow(listener));
        else if (review().isDone()) Threads.after(Countdown.TICK_MS, () -> follow(listener));
    }

    /** Fires the signal if the lease is lost or in doubt. A commit or a handle is no loss. */
    private CompletableFuture<Void> review() {
        boolean isLost = leaseLeftMs() <= 0 && (isGivenUp || !stream.hasEndedWell());
        return isLost ? signal.fire() : LeaseSignal.NOBODY_TO_TELL;
    }

    /** Whether the signal may have come for the longest hold. It comes too early for the verdict to name that. */
    boolean hasUsedMaxHold() {
        Moment since = firstLockAt;
        return options.hasMaxHoldMs()
                && since != null
                && -since.leftMs() + 2 * LeaseSignal.LEAD_MS >= options.getMaxHoldMs();
    }

    /** No message that frees the locks may leave before this has completed. */
    CompletableFuture<Void> giveUp() {
        isGivenUp = true;
        return review();
    }

    /** Breaks the stream, for good. */
    void close() {
        if (isClosed) return;
        isClosed = true;
        isGivenUp = true;
        Stream open = stream;
        if (open != null) pool.closeAfter(open.cancel());
    }

    static Error refusalOf(Response answer) {
        return answer.hasError() ? answer.getError() : answer.getEnded();
    }

    /** Sends a call with the buffered writes. It fails only if the stream has, which ends the transaction. */
    Response exchange(List<Write> writes, Request.Builder call, long patienceMs) {
        if (firstLockAt == null && (call.hasLock() || call.hasTake() || call.hasToken())) firstLockAt = Moment.now();
        List<Request> messages = messagesOf(writes, call);
        Response answer = stream == null ? begin(messages) : take(stream.exchange(messages, patienceMs, patienceMs));
        wasAnswered = true;
        return answer;
    }

    /**
     * Until a gateway has answered, the application has seen nothing, so another can start afresh. They share the timeout,
     * from the last word of any: each may be silent for half of what is left.
     */
    private Response begin(List<Request> messages) {
        long leftMs = pool.timeoutMs;
        for (int others = pool.size() - 1, attempt = nextAttempt; ; others--) {
            stream = new Stream(pool.acquire(), pool.members, options.getLeaseMs(), this::review);
            if (isClosed) pool.closeAfter(stream.cancel());
            long began = System.nanoTime();
            int share = others > 0 ? 2 : 1;
            List<Request> opening = withOptions(messages, attempt++);
            nextAttempt = attempt;
            Stream.Answer answer = stream.exchange(opening, leftMs / share, pool.timeoutMs / share);
            boolean isSilent = answer.equals(Stream.SILENCE);
            try {
                return take(answer);
            } catch (Unavailable e) {
                if (!e.isTransient()) throw e;
                if (stream.heardAt() != null) {
                    leftMs = pool.timeoutMs / 2;
                    shortenWait(messages, TimeUnit.NANOSECONDS.toMillis(stream.heardAt() - began));
                } else if (isSilent) {
                    leftMs -= leftMs / share;
                } else if (others <= 0) {
                    leftMs -= TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
                }
                if (others <= 0 && (isSilent || leftMs <= 0 || others == -REPEATS)) throw e;
            }
        }
    }

    private Response take(Stream.Answer answer) {
        Connection at = stream.at;
        if (answer.equals(Stream.CANCELLED)) throw new Unavailable("the stream was cancelled").asTransient(false);
        if (answer.equals(Stream.SILENCE)) throw pool.moveOn(at, at.silence(), true);
        if (answer.message() == null) throw pool.moveOn(at, at.explain(answer.status()), false);
        if (refusalOf(answer.message()).getTryAnotherGateway()) pool.moveOn(at, null, false);
        return answer.message();
    }

    private List<Request> withOptions(List<Request> messages, int attempt) {
        var member = Member.newBuilder().setGroup(pool.members.group).setNumber(stream.number);
        Request first = messages.get(0);
        boolean isJoined = first.hasResume() || first.hasRerun() || first.getSerializedSize() <= FIRST_BYTES;
        List<Request> all = new ArrayList<>(messages.subList(isJoined ? 1 : 0, messages.size()));
        all.add(
                0,
                (isJoined ? first.toBuilder() : Request.newBuilder())
                        .setOptions(options.toBuilder().setAttempt(attempt).setMember(member))
                        .build());
        return all;
    }

    private static void shortenWait(List<Request> messages, long waitedMs) {
        Request.Builder call = messages.remove(messages.size() - 1).toBuilder();
        long waitMs = Integer.toUnsignedLong(
                call.hasLock() ? call.getLock().getWaitMs() : call.getTake().getWaitMs());
        int restMs = (int) Math.max(waitMs - waitedMs, 1);
        if (waitMs > 0 && call.hasLock()) call.getLockBuilder().setWaitMs(restMs);
        else if (waitMs > 0) call.getTakeBuilder().setWaitMs(restMs);
        messages.add(call.build());
    }

    /** In small messages. */
    private static List<Request> messagesOf(List<Write> writes, Request.Builder call) {
        List<Request> messages = new ArrayList<>();
        for (List<Write> part : inParts(writes, WRITE_BYTES, Write::getSerializedSize))
            messages.add(Request.newBuilder().addAllWrites(part).build());
        var keys = inParts(call.getLock().getKeysList(), WRITE_BYTES, LockKey::getSerializedSize);
        if (keys.size() > 1) {
            for (var part : keys)
                messages.add(Request.newBuilder()
                        .setLock(Lock.newBuilder().addAllKeys(part).setMore(true))
                        .build());
            call.setLock(call.getLock().toBuilder().clearKeys());
        } else {
            call.addAllWrites(messages.remove(messages.size() - 1).getWritesList());
        }
        messages.add(call.build());
        return messages;
    }

    /** At least one part, and none larger than {@code partBytes} and one item. */
    static <T> List<List<T>> inParts(List<T> items, int partBytes, ToIntFunction<T> sizeOf) {
        List<List<T>> parts = new ArrayList<>();
        int first = 0;
        for (int index = 0, size = 0; index < items.size(); index++) {
            if (size >= partBytes) {
                parts.add(items.subList(first, index));
                first = index;
                size = 0;
            }
            size += sizeOf.applyAsInt(items.get(index)) + FRAMING_BYTES;
        }
        parts.add(items.subList(first, items.size()));
        return parts;
    }
}
