package leasehold;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import leasehold.LeaseholdException.Invalid;
import leasehold.v1.Detach;
import leasehold.v1.Lock;
import leasehold.v1.Request;
import leasehold.v1.Response;
import leasehold.v1.Resumed;
import leasehold.v1.Rows;
import leasehold.v1.Take;
import leasehold.v1.Unlock;
import leasehold.v1.Write;

/**
 * Its reads see the committed state at one timestamp, and its own writes. Closing it without a commit rolls it back.
 *
 * <p>It takes one call at a time, but any thread may end it or ask about its lease. If a call is interrupted, the
 * transaction ends. A bad argument leaves it as it was.
 */
public final class Transaction extends Reader {
    private static final Duration MAX_TTL = Duration.ofDays(3650);
    private static final int MAX_PUBLISHED_BYTES = 256 << 10;

    /** A call's wait in line. The holder was in the way at first, and is named as {@code leasehold locks} shows it. */
    public record Waited(Duration length, Bytes key, String holder, String holderName) {}

    Transaction(Session session) {
        super(session);
    }

    /** Locks all the keys or none, and gives their values. */
    public List<Bytes> lock(List<Bytes> keys) {
        return lock(keys, lockWait());
    }

    public List<Bytes> lock(String... keys) {
        return lock(Arrays.stream(keys).map(Bytes::of).toList());
    }

    /** A wait of zero fails at once if another holds a row. */
    public List<Bytes> lock(List<Bytes> keys, Duration wait) {
        return lockIf(keys.stream().map(Expect::any).toList(), wait);
    }

    /** Like {@code lock}, but fails with {@link LeaseholdException.Unexpected} as soon as a row is not as expected. */
    public List<Bytes> lockIf(List<Expect> expected) {
        return lockIf(expected, lockWait());
    }

    public List<Bytes> lockIf(Expect... expected) {
        return lockIf(List.of(expected));
    }

    public List<Bytes> lockIf(List<Expect> expected, Duration wait) {
        return valuesOf(List.of(ask(expected, Lock.newBuilder().setWaitMs(Checks.millis32("a wait", wait, 0)))));
    }

    /** Locks the first {@code limit} keys that nobody holds and that are as expected, without waiting. */
    public List<Row> skipLocked(List<Expect> expected, int limit) {
        return Row.listOf(ask(expected, Lock.newBuilder().setSkipLocked(Checks.count("a limit", limit, 0)))
                .getRows()
                .getRowsList());
    }

    /** Locks the first group whose keys are all free and as expected, without waiting, and gives its index. */
    public OptionalInt lockFirst(List<? extends List<Expect>> groups) {
        Lock.Builder lock = Lock.newBuilder()
                .addAllGroupSizes(groups.stream().map(List::size).toList());
        Rows taken = ask(groups.stream().<Expect>flatMap(List::stream).toList(), lock)
                .getRows();
        return taken.hasGroup() ? OptionalInt.of(taken.getGroup()) : OptionalInt.empty();
    }

    /** Frees the keys and drops their writes. A resumed hold keeps its own until this detaches or commits. */
    public void unlock(List<Bytes> keys) {
        callInParts(
                keys, part -> Request.newBuilder().setUnlock(Unlock.newBuilder().addAllKeys(part)));
    }

    /** Buffers a write. */
    public void put(Bytes key, Bytes value) {
        session.write(writeOf(key, value).build());
    }

    public void put(String key, String value) {
        put(Bytes.of(key), Bytes.of(value));
    }

    /** The row is deleted this long after the commit, unless it is written again. */
    public void put(Bytes key, Bytes value, Duration ttl) {
        if (ttl.compareTo(MAX_TTL) > 0) throw new Invalid("a ttl is at most 3,650 days, not " + ttl);
        session.write(
                writeOf(key, value).setTtlMs(Checks.millis("a ttl", ttl, 1)).build());
    }

    public void delete(Bytes key) {
        session.write(Write.newBuilder().setKey(Checks.key(key)).build());
    }

    /** Adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero. */
    public void add(Bytes key, long amount) {
        session.write(Write.newBuilder().setKey(Checks.key(key)).setAdd(amount).build());
    }

    /** Reserves part of a counter under the lease, or fails as insufficient. The commit subtracts it. */
    public void take(Bytes key, long amount) {
        take(key, amount, lockWait());
    }

    public void take(Bytes key, long amount, Duration wait) {
        if (amount < 0) throw new Invalid("a negative amount cannot be taken");
        var take = Take.newBuilder().setKey(Checks.key(key)).setAmount(amount);
        session.call(Request.newBuilder().setTake(take.setWaitMs(Checks.millis32("a wait", wait, 0))));
    }

    /** The timestamp of all that the transaction reads. A lock call may move it up. */
    public long startTs() {
        return session.call(Request.newBuilder().setStartTs(Session.EMPTY)).getStartTs();
    }

    /** A name under which any client can ask for the outcome. It costs a round trip unless a key is locked. */
    public String token() {
        if (session.token().isEmpty()) session.call(Request.newBuilder().setToken(Session.EMPTY));
        return session.token();
    }

    /**
     * The lease is lost or in doubt, so do not charge the card. It turns true before anybody else can get the locks, short
     * of an operator's abort. It is advice: the commit is what counts.
     */
    public boolean leaseLost() {
        return session.leaseLeftMs() <= 0;
    }

    /**
     * Completes before anybody else can get the locks, short of an operator's abort: if the lease is lost or in doubt, or
     * the transaction fails or is given up. It is cancelled once the transaction has committed or detached.
     */
    public CompletableFuture<Void> whenLeaseLost() {
        return session.link.whenLeaseLost();
    }

    /** How long the last call stood in line, and for whom, if it did. */
    public Optional<Waited> waited() {
        return Optional.ofNullable(session.waited())
                .map(given -> new Waited(
                        Duration.ofMillis(given.getMs()),
                        new Bytes(given.getKey()),
                        given.getHolder().getTransaction(),
                        given.getHolder().getName()));
    }

    /** For a resumed hold: what {@link #detach} will give. If that fails, either this works or the old handle. */
    public Optional<String> nextHandle() {
        return Optional.ofNullable(session.resumed()).map(Resumed::getNextHandle);
    }

    /**
     * Keeps the locks and the writes for so long, with no process to renew them, and gives the handle to resume. It first
     * locks the rows that are written, and fails as a commit would. What it accepts can commit.
     */
    public String detach(Duration ttl) {
        return detach(ttl, Map.of());
    }

    /**
     * Everybody sees these rows for as long as the hold has their keys, which must have no committed row. Others can find
     * such a hold, so its first detach is not rolled back if it gets no answer, but fails as unknown.
     */
    public String detach(Duration ttl, Map<Bytes, Bytes> publish) {
        long size = publish.entrySet().stream()
                .mapToLong(row -> (long) row.getKey().size() + row.getValue().size())
                .sum();
        if (size > MAX_PUBLISHED_BYTES)
            throw new Invalid(
                    "the set of published rows has " + size + " bytes, and the limit is " + MAX_PUBLISHED_BYTES);
        Detach.Builder detach = Detach.newBuilder().setTtlMs(Checks.millis32("a ttl", ttl, 0));
        publish.forEach((key, value) ->
                detach.addPublishBuilder().setKey(Checks.key(key)).setValue(value.raw));
        return session.detach(detach.build());
    }

    /**
     * Gives the commit timestamp, or zero if there was nothing to commit.
     *
     * <p>If it is interrupted after the commit was sent, it takes up to a second to find out what became of that. A second
     * call gives the first one's result, and asks again if that was {@link LeaseholdException.CommitUnknown}.
     */
    public long commit() {
        return session.commit();
    }

    /**
     * Frees the locks. It does not undo a commit. Unlike {@link #close} it also ends a hold that it has resumed. Only that
     * can fail, and then the hold has committed or still may. If only another thread than the work's calls it, {@link
     * Client#run} fails.
     */
    public void rollback() {
        session.rollBack();
    }

    private Duration lockWait() {
        return Duration.ofMillis(Integer.toUnsignedLong(session.link.options.getLockWaitMs()));
    }

    private Response ask(List<Expect> expected, Lock.Builder lock) {
        for (Expect one : expected) lock.addKeys(one.wanted);
        return session.call(Request.newBuilder().setLock(lock));
    }

    private static Write.Builder writeOf(Bytes key, Bytes value) {
        return Write.newBuilder().setKey(Checks.key(key)).setValue(Checks.value("a value", value));
    }
}
