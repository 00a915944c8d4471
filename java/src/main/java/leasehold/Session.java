package leasehold;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import leasehold.LeaseholdException.AlreadyCommitted;
import leasehold.LeaseholdException.Cancelled;
import leasehold.LeaseholdException.CommitUnknown;
import leasehold.LeaseholdException.Detached;
import leasehold.LeaseholdException.Expired;
import leasehold.LeaseholdException.HandleReplaced;
import leasehold.LeaseholdException.Incompatible;
import leasehold.LeaseholdException.Invalid;
import leasehold.LeaseholdException.RolledBack;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.Detach;
import leasehold.v1.Empty;
import leasehold.v1.Error;
import leasehold.v1.FinishRequest;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.Request;
import leasehold.v1.Response;
import leasehold.v1.Resumed;
import leasehold.v1.ScanMark;
import leasehold.v1.Waited;
import leasehold.v1.Write;

/**
 * How a transaction's calls go out, and how it ends. Its lock is held throughout each call, except while that waits.
 *
 * <p>Invariant: from when a commit is sent until its outcome is known, every failure is {@link CommitUnknown}. So {@link
 * Cancelled} means that the transaction has not committed.
 *
 * <p>Invariant: no handle is given for a hold that may have run out while the answer was on its way.
 *
 * <p>Invariant: no commit or detach that changes anything is sent without a token, with which any gateway can finish it.
 */
final class Session {
    static final Empty EMPTY = Empty.getDefaultInstance();
    /** The highest that the process has been told of, through any client and gateway. */
    private static final AtomicLong LAST_COMMIT = new AtomicLong();
    /** An outage must not cost a thread for each open transaction. The others are left to their leases. */
    private static final Semaphore LATE_ROLLBACKS = new Semaphore(64);

    private static final long GRACE_MS = 1000;
    /** A gateway that would drop the rows to publish fails at this. */
    private static final Write NO_SCAN =
            Write.newBuilder().setScan(ScanMark.newBuilder().setId(-1)).build();

    /** A transaction is open until it is committed or given up, even if it has failed. */
    private enum State {
        OPEN,
        IN_DOUBT,
        /** A first detach that publishes has been sent. Somebody may buy that hold, so nothing here ends it. */
        MAY_BE_FOUND,
        COMMITTED,
        DETACHED,
        ROLLED_BACK
    }

    final Link link;
    private final Consumer<Session> onEnd;
    private final ReentrantLock lock = new ReentrantLock();
    private List<Write> writes = new ArrayList<>();
    private boolean hasWritten;
    private boolean isBusy;
    /** The threads that have rolled it back or closed it. */
    private final Set<Thread> givenUpBy = new HashSet<>();
    /** A gateway has said that it has ended, so nothing is left to roll back. */
    private boolean isDecided;
    /** Why no gateway could tell what became of its commit. */
    private String doubt = "";

    private volatile State state = State.OPEN;
    /** While it is open, why it cannot commit. Afterwards, why its commit failed. */
    private volatile LeaseholdException failure;

    private volatile CompletableFuture<Void> committing;
    private volatile long commitTs;
    private volatile String token = "";
    private volatile Resumed resumed;
    private volatile Waited waited;

    Session(Link link, Consumer<Session> onEnd) {
        this.link = link;
        this.onEnd = onEnd;
    }

    static void noteCommit(long timestamp) {
        LAST_COMMIT.accumulateAndGet(timestamp, Math::max);
    }

    String token() {
        return token;
    }

    Resumed resumed() {
        return resumed;
    }

    Waited waited() {
        return waited;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    private boolean isUnknown() {
        State now = state;
        return now == State.IN_DOUBT || now == State.MAY_BE_FOUND;
    }

    long leaseLeftMs() {
        return isOpen() && failure == null ? link.leaseLeftMs() : 0;
    }

    Response call(Request.Builder request) {
        return alone(() -> ask(request));
    }

    /** Calls are not queued: a lock call on another thread could then fail without stopping the commit. */
    <T> T alone(Supplier<T> calls) {
        return locked(() -> {
            checkReady();
            isBusy = true;
            try {
                return calls.get();
            } finally {
                isBusy = false;
            }
        });
    }

    /** Only within {@link #alone}. */
    Response ask(Request.Builder request) {
        checkWanted();
        Response answer = check(exchange(request));
        hasWritten |= request.hasTake();
        return answer;
    }

    void write(Write write) {
        locked(() -> {
            if (!write.hasScan() || write.getScan().hasOpen()) checkReady();
            hasWritten |= !write.hasScan();
            return writes.add(write);
        });
    }

    String detach(Detach detach) {
        return alone(() -> {
            if (token.isEmpty()) ask(Request.newBuilder().setToken(EMPTY));
            checkWanted();
            if (detach.getPublishCount() > 0) writes.add(NO_SCAN);
            if (detach.getPublishCount() > 0 && resumed == null) return publish(detach);
            Moment began = Moment.now();
            Response answer;
            try {
                long after = detach.getPublishCount() > 0 ? LAST_COMMIT.get() : 0;
                answer = exchange(Request.newBuilder().setDetach(detach).setAfter(after));
                if (Link.refusalOf(answer).getKind().equals("unavailable")) answer = lateHandleOr(answer);
            } catch (LeaseholdException e) {
                answer = lateHandleOr(null);
                if (answer == null) throw e;
            }
            check(answer);
            try {
                confirm(answer, began);
            } catch (LeaseholdException e) {
                fail(e);
                throw e;
            }
            // A rollback that crossed the answer ends a first hold.
            if (state != State.OPEN && resumed == null) checkOpen();
            close(State.DETACHED, null);
            return answer.getHandle();
        });
    }

    private String publish(Detach detach) {
        state = State.MAY_BE_FOUND;
        Moment began = Moment.now();
        Response answer;
        try {
            answer = exchange(Request.newBuilder().setDetach(detach).setAfter(LAST_COMMIT.get()));
            noteCommit(answer.getPublishedBy());
            if (answer.getError().getKind().equals("unknown")) check(answer);
            if (answer.hasHandle()) confirm(answer, began);
        } catch (RolledBack e) {
            close(State.ROLLED_BACK, e);
            throw e;
        } catch (LeaseholdException e) {
            doubt = " (" + e.getMessage() + ")";
            close(State.MAY_BE_FOUND, null);
            throw new CommitUnknown(token, doubt);
        }
        if (answer.hasHandle() || answer.getError().getKind().equals("committed")) {
            close(State.DETACHED, null);
        } else {
            state = State.OPEN;
            if (!givenUpBy.isEmpty()) giveBack();
        }
        return check(answer).getHandle();
    }

    /** Starts the ttl again if half of the hold's time may have gone. */
    private void confirm(Response answer, Moment began) {
        if (began.plus(answer.getLeftMs() / 2).leftMs() > 0) return;
        try {
            unlocked(() -> link.pool.extend(answer.getHandle(), 1, true));
        } catch (AlreadyCommitted | HandleReplaced e) {
            // Somebody has found it, or had its handle beforehand.
        }
    }

    private Response lateHandleOr(Response otherwise) {
        try {
            Response late = finish(FinishRequest.newBuilder().setDetach(EMPTY));
            return late.hasHandle() ? late : otherwise;
        } catch (LeaseholdException e) {
            return otherwise;
        }
    }

    /** Ends well only if the transaction has committed or detached, or the work itself has given it up. */
    void complete() {
        boolean mustCommit = locked(() -> {
            if (state != State.ROLLED_BACK || givenUpBy.isEmpty()) return state != State.DETACHED;
            if (givenUpBy.contains(Thread.currentThread())) return false;
            throw new RolledBack("another thread has rolled the transaction back");
        });
        if (mustCommit) commit();
    }

    /** Throws what its work's failure must give way to, lest that pass for a rollback or invite a retry. */
    void review(Exception ofWork) {
        if (isUnknown() && !(ofWork instanceof CommitUnknown)) {
            CommitUnknown unknown = locked(() -> new CommitUnknown(token, doubt));
            unknown.addSuppressed(ofWork);
            throw unknown;
        }
        if (ofWork instanceof LeaseholdException own && (commitTs != 0 || state == State.DETACHED)) throw own.asFinal();
        if (ofWork instanceof Expired own && link.hasUsedMaxHold()) throw own.asFinal();
        boolean isGivenUpByAnother =
                locked(() -> !Set.of(Thread.currentThread()).containsAll(givenUpBy));
        if (ofWork instanceof LeaseholdException own && isGivenUpByAnother) throw own.asFinal();
    }

    long commit() {
        return locked(() -> {
            if (committing != null) {
                awaitCommit();
            } else {
                committing = new CompletableFuture<>();
                try {
                    if (state == State.OPEN) sendCommit();
                    if (state == State.IN_DOUBT)
                        conclude(finish(FinishRequest.newBuilder().setCommit(EMPTY)));
                } catch (LeaseholdException e) {
                    doubt = " (" + e.getMessage() + ")";
                } finally {
                    committing.complete(null);
                    committing = null;
                }
            }
            if (state == State.ROLLED_BACK && failure != null) throw failure;
            if (state != State.COMMITTED) checkOpen();
            return commitTs;
        });
    }

    private void awaitCommit() {
        CompletableFuture<Void> other = committing;
        if (other != null) unlocked(() -> Countdown.join(other));
    }

    private void sendCommit() {
        boolean isEmpty = !hasWritten && token.isEmpty();
        try {
            alone(() -> {
                if (!isEmpty) return token.isEmpty() ? ask(Request.newBuilder().setToken(EMPTY)) : null;
                // That only checks its reads, so a lost answer leaves nothing in doubt.
                return link.options.getSerializable() ? ask(Request.newBuilder().setCommit(EMPTY)) : null;
            });
            checkWanted();
        } catch (LeaseholdException e) {
            giveBack();
            close(State.ROLLED_BACK, e);
            return;
        }
        if (isEmpty) {
            close(State.COMMITTED, null);
            return;
        }
        state = State.IN_DOUBT;
        try {
            conclude(exchange(Request.newBuilder().setCommit(EMPTY).setAfter(LAST_COMMIT.get())));
        } catch (Cancelled e) {
            fail(e);
        } catch (LeaseholdException e) {
            doubt = " (" + e.getMessage() + ")";
        }
        link.close();
        onEnd.accept(this);
    }

    private void conclude(Response answer) {
        Error refusal = Link.refusalOf(answer);
        if (answer.hasCommitted()) {
            noteCommit(answer.getCommitted().getTimestamp());
            commitTs = answer.getCommitted().getTimestamp();
            close(State.COMMITTED, null);
        } else if (!refusal.getKind().isEmpty() && !refusal.getKind().equals("unknown")) {
            close(State.ROLLED_BACK, failure != null ? failure : LeaseholdException.of(refusal));
        }
    }

    void rollBack() {
        locked(() -> {
            givenUpBy.add(Thread.currentThread());
            if (resumed != null) endHold();
            else giveBack();
            return null;
        });
    }

    /** Unlike a rollback, it waits for another thread's commit. */
    void leave() {
        locked(() -> {
            givenUpBy.add(Thread.currentThread());
            giveBack();
            awaitCommit();
            return null;
        });
    }

    private void endHold() {
        if (state == State.IN_DOUBT) awaitCommit();
        if (state == State.COMMITTED) throw new AlreadyCommitted("the hold has committed");
        if (state == State.DETACHED) checkOpen();
        if (state != State.OPEN || !end(Request.newBuilder().setRollback(EMPTY))) {
            Response answer;
            try {
                answer = finish(FinishRequest.newBuilder().setRollback(EMPTY));
            } catch (LeaseholdException e) {
                if (state == State.IN_DOUBT) checkOpen();
                if (!(e instanceof Unavailable)) throw e;
                throw new Unavailable("the hold may not have ended: " + e.getMessage()).asTransient(e.isTransient());
            }
            if (answer.getError().getKind().equals("detached")) close(State.DETACHED, null);
            if (answer.hasDone() && state == State.IN_DOUBT)
                close(State.ROLLED_BACK, new RolledBack("the hold has been rolled back"));
            check(answer);
        }
        resumed = null;
    }

    /** Waits only for a moment, and then leaves it to the background, and in the end to the lease. */
    private void giveBack() {
        if (state != State.OPEN || end(Request.newBuilder().setGiveBack(EMPTY)) || token.isEmpty() || isDecided) return;
        FinishRequest request = naming(FinishRequest.newBuilder().setGiveBack(EMPTY));
        if (hastily(() -> finishWithin(request, hasteMs())) == null && LATE_ROLLBACKS.tryAcquire()) {
            Threads.BACKGROUND.execute(() -> {
                orNull(() -> finishWithin(request, link.pool.timeoutMs));
                LATE_ROLLBACKS.release();
            });
        }
    }

    /** Says whether its own stream has soon done that. */
    private boolean end(Request.Builder request) {
        boolean mayAsk = !isBusy && failure == null && !token.isEmpty() && !isDecided;
        state = State.ROLLED_BACK;
        failure = null;
        signalFirst();
        Response answer = mayAsk ? hastily(() -> link.exchange(List.of(), request, hasteMs())) : null;
        boolean isDone = answer != null && answer.hasDone();
        isDecided |= isDone;
        link.close();
        onEnd.accept(this);
        return isDone;
    }

    private void signalFirst() {
        CompletableFuture<Void> told = link.giveUp();
        if (!told.isDone())
            unlocked(() -> {
                new Countdown(LeaseSignal.PATIENCE_MS).awaitDespiteInterrupt(told);
                return null;
            });
    }

    /** How long a rollback waits for its own gateway, and then for the others. */
    private long hasteMs() {
        return Math.min(link.pool.timeoutMs / 2, GRACE_MS);
    }

    /** What a call gets, or has got unheard. It goes on for a moment after an interrupt. */
    private Response finish(FinishRequest.Builder call) {
        FinishRequest request = naming(call);
        signalFirst();
        try {
            return unlocked(() -> finishWithin(request, link.pool.timeoutMs));
        } catch (Cancelled e) {
            Response answer = hastily(() -> finishWithin(request, GRACE_MS));
            if (answer == null) throw new Unavailable("no gateway had answered when the thread was interrupted");
            return answer;
        }
    }

    private FinishRequest naming(FinishRequest.Builder call) {
        return (resumed == null ? call : call.setResumed(resumed))
                .setToken(token)
                .build();
    }

    private Response finishWithin(FinishRequest request, long limitMs) {
        return link.pool.ask(GatewayGrpc.getFinishMethod(), request, limitMs, answer -> {});
    }

    /** For a brief call that cleans up, and whose failure does not matter. */
    private Response hastily(Supplier<Response> call) {
        return unlocked(() -> Countdown.despiteInterrupt(() -> orNull(call)));
    }

    private static <T> T orNull(Supplier<T> call) {
        try {
            return call.get();
        } catch (LeaseholdException e) {
            return null;
        }
    }

    private Response exchange(Request.Builder request) {
        List<Write> buffered = writes;
        writes = new ArrayList<>();
        Response answer;
        try {
            answer = unlocked(() -> link.exchange(buffered, request, link.pool.timeoutMs));
        } catch (LeaseholdException e) {
            if (isUnknown()) throw e;
            // A resumer would take this error for its hold's end.
            if (state == State.ROLLED_BACK && resumed == null)
                throw new RolledBack("the transaction was ended during this call");
            fail(e);
            checkOpen();
            throw e;
        } catch (RuntimeException | VirtualMachineError e) {
            // The writes are gone, so it must not commit without them.
            String why = "a call has failed with " + e;
            fail(resumed == null ? new RolledBack(why) : new Unavailable(why + ", but the hold may still be there"));
            throw e;
        }
        if (!answer.getToken().isEmpty()) token = answer.getToken();
        if (answer.hasResumed()) resumed = answer.getResumed();
        waited = answer.hasWaited() ? answer.getWaited() : null;
        // A gateway that has had no room for a message hears no more of its stream, and keeps the locks.
        isDecided |= answer.hasEnded() && !answer.getEnded().getKind().equals("overloaded");
        return answer;
    }

    private Response check(Response answer) {
        if (!answer.hasError() && !answer.hasEnded()) return answer;
        LeaseholdException refusal = LeaseholdException.of(Link.refusalOf(answer));
        // This client sends no empty key, but a gateway of 0.4 takes a scan's mark for one.
        if (refusal instanceof Invalid && answer.getEnded().getMessage().contains("key must not be empty"))
            refusal = new Incompatible("the gateway is too old for this call: upgrade the gateways first");
        if (answer.hasEnded()) fail(refusal);
        throw refusal;
    }

    private void checkWanted() {
        if (Thread.currentThread().isInterrupted()) fail(new Cancelled());
        checkOpen();
    }

    private void checkReady() {
        checkOpen();
        if (isBusy) throw new Invalid("a transaction takes one call at a time");
    }

    private void checkOpen() {
        LeaseholdException refusal = switch (state) {
            case OPEN -> failure;
            case IN_DOUBT, MAY_BE_FOUND -> new CommitUnknown(token, doubt);
            case DETACHED -> new Detached("the transaction has been detached, and only its handle can resume it");
            case COMMITTED -> new Invalid("the transaction has ended: it has committed");
            case ROLLED_BACK -> new Invalid("the transaction has ended");
        };
        if (refusal != null) throw refusal;
    }

    /** Breaks the stream. A commit or a detach that is under way then asks what became of it. */
    void fail(LeaseholdException cause) {
        locked(() -> {
            if (state == State.OPEN || isUnknown()) {
                if (failure == null) failure = cause;
                link.close();
            }
            return null;
        });
    }

    /** Waits for a commit that is under way. */
    void awaitCommit(Countdown limit) {
        CompletableFuture<Void> other = committing;
        if (other != null) limit.awaitDespiteInterrupt(other);
    }

    private void close(State ended, LeaseholdException why) {
        state = ended;
        failure = why;
        if (ended == State.COMMITTED || ended == State.DETACHED) link.signal.callOff();
        link.close();
        onEnd.accept(this);
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private <T> T unlocked(Supplier<T> wait) {
        int holds = lock.getHoldCount();
        for (int hold = 0; hold < holds; hold++) lock.unlock();
        try {
            return wait.get();
        } finally {
            for (int hold = 0; hold < holds; hold++) lock.lock();
        }
    }
}
