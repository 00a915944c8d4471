package leasehold;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.Lease;
import leasehold.v1.Request;
import leasehold.v1.Response;

/**
 * One Transact call. Its listener and its private state are on the connection's event loop.
 *
 * <p>Invariant: pings are echoed whatever the application is doing, and ahead of every request that has yet to leave.
 *
 * <p>Invariant: {@code goodUntil} is never past the lease's end. It counts from when a message of this process left, so a
 * report that has waited in a socket through a pause proves nothing new.
 */
final class Stream extends ClientCall.Listener<Response> {
    /** For the gateway to end it. gRPC drops what a cancelled call has not yet sent. */
    static final long PARTING_MS = 1000;

    /** The last message of an answer, with the rows of all. Or else why the stream broke. */
    record Answer(Response message, Status status) {}

    static final Answer SILENCE = new Answer(null, Status.UNAVAILABLE.withDescription("silence"));
    static final Answer CANCELLED = new Answer(null, Status.CANCELLED.withDescription("by the client"));

    final Connection at;
    final long number;
    private final Members members;
    /** Is called after each change of the lease. The gateway learns of that only once its result has completed. */
    private final Supplier<CompletableFuture<Void>> signal;

    /** Completes once the gateway has nothing more to hear on it. */
    private final CompletableFuture<Void> parted = new CompletableFuture<>();

    private volatile boolean hasEndedWell;
    private volatile Moment goodUntil;
    private volatile Long heardAt;
    private volatile int leaseMs;
    /** The detour that it relies on, and when that should have reported its lease again. */
    private volatile Departures keeper;

    private volatile Moment keptUntil;
    /** The answer to every further call. */
    private volatile Answer last;

    private ClientCall<Request, Response> call;
    private final ArrayDeque<Request> outbox = new ArrayDeque<>();
    private final Departures sent = new Departures();

    private final List<leasehold.v1.Row> rows = new ArrayList<>();
    private boolean isInValue;
    private long serial;
    /** A call has left that may be answered with a token. */
    private boolean mayHold;

    private boolean isReleased;

    private CompletableFuture<Answer> waiting;
    private ScheduledFuture<?> partingEnd;

    /** It releases the connection when it ends. */
    Stream(Connection at, Members members, int leaseMs, Supplier<CompletableFuture<Void>> signal) {
        this.at = at;
        this.members = members;
        this.leaseMs = leaseMs;
        this.signal = signal;
        number = members.nextNumber();
    }

    int leaseMs() {
        return leaseMs;
    }

    /**
     * A transaction cannot go on without its own connection, so it is given up once that has brought nothing for two leases.
     * Pings that come show that TCP works both ways, however slowly.
     */
    boolean isStuck() {
        long lease = leaseMs;
        long unconfirmedMs = sent.unconfirmedMs();
        if (last != null || unconfirmedMs <= lease / 2 || unconfirmedMs >= lease + Connection.MAX_LEASE_MS)
            return false;
        Long heard = heardAt;
        return unconfirmedMs < 2 * lease
                || (heard != null && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heard) < 2 * lease);
    }

    boolean hasKeeper() {
        Moment until = keptUntil;
        return until != null && until.leftMs() > 0;
    }

    /** On the detour's event loop. Says whether it relies on that detour. It stays with the first, so that the others end. */
    boolean takeFromDetour(Lease report, Departures ofDetour) {
        Moment from = ofDetour.confirm(report.getReceived());
        at.loop.execute(() -> {
            noteLease(report, from);
            afterSignal(() -> {});
        });
        if (!isStuck() || (!ofDetour.equals(keeper) && hasKeeper())) return false;
        keeper = ofDetour;
        // A detour pings every fifth of a lease, and at least every second.
        keptUntil = Moment.now().plus(Math.min(leaseMs / 3, 1500));
        return true;
    }

    private void noteLease(Lease report, Moment from) {
        if (last != null || report.getSerial() <= serial) return;
        serial = report.getSerial();
        goodUntil = from.plus(report.getGoodMs());
    }

    /** For how long the locks are proven to last. */
    long leaseLeftMs() {
        Moment end = goodUntil;
        return end == null ? 0 : end.leftMs();
    }

    /** With a commit or a handle. */
    boolean hasEndedWell() {
        return hasEndedWell;
    }

    /** In {@code System.nanoTime}, or {@code null} if never. */
    Long heardAt() {
        return heardAt;
    }

    /** Breaks the stream if that is silent for {@code firstMs}, or for {@code patienceMs} after any message. */
    Answer exchange(List<Request> messages, long firstMs, long patienceMs) {
        var answer = new CompletableFuture<Answer>();
        var end = Countdown.endOf(answer);
        Long heard = heardAt;
        at.loop.execute(() -> send(messages, answer));
        for (var limit = new Countdown(firstMs);
                !new Countdown(Math.min(limit.leftMs(), Countdown.TICK_MS)).await(end); ) {
            Long latest = heardAt;
            if (latest != null && !latest.equals(heard)) {
                heard = latest;
                limit = new Countdown(patienceMs);
            } else if (limit.leftMs() <= 0 && answer.complete(SILENCE)) {
                at.loop.execute(() -> end(CANCELLED));
            }
        }
        return answer.join();
    }

    /** Completes once its connection may be closed. */
    CompletableFuture<Void> cancel() {
        at.loop.execute(() -> end(CANCELLED));
        return parted;
    }

    private void send(List<Request> messages, CompletableFuture<Answer> answer) {
        if (last != null) {
            answer.complete(last);
            return;
        }
        waiting = answer;
        outbox.addAll(messages);
        if (call == null) {
            call = at.newCall(GatewayGrpc.getTransactMethod());
            call.start(this, new Metadata());
            call.request(Integer.MAX_VALUE);
            members.add(this);
        }
        onReady();
    }

    /** Even the first message waits for this, or the lease would count from before the dial. */
    @Override
    public void onReady() {
        while (last == null && !outbox.isEmpty() && call.isReady()) depart(outbox.remove());
    }

    private void depart(Request message) {
        if (last != null) return;
        mayHold |= message.hasLock()
                || message.hasTake()
                || message.hasToken()
                || message.hasResume()
                || message.hasRerun();
        sent.add();
        call.sendMessage(message);
    }

    @Override
    public void onMessage(Response message) {
        at.hear();
        if (last != null) return;
        heardAt = System.nanoTime();
        Lease lease = message.getLease();
        if (lease.getReceived() > 0) noteLease(lease, sent.confirm(lease.getReceived()));
        if (message.hasResumed()) leaseMs = message.getResumed().getLeaseMs();
        switch (message.getKindCase()) {
            case KIND_NOT_SET -> {}
            case PING ->
                afterSignal(() -> depart(Request.newBuilder()
                        .setPong(message.getPing().getNumber())
                        .build()));
            case ENDED, COMMITTED, HANDLE -> end(new Answer(message, null));
            default -> {
                if (message.getRows().getMore()) keep(message.getRows());
                else answer(new Answer(whole(message), null));
            }
        }
    }

    private void keep(leasehold.v1.Rows message) {
        for (var row : message.getRowsList()) {
            if (isInValue) {
                var begun = rows.remove(rows.size() - 1).getValue();
                row = row.toBuilder().setValue(begun.concat(row.getValue())).build();
            }
            rows.add(row);
            isInValue = false;
        }
        isInValue = message.getMoreOfValue();
    }

    private Response whole(Response end) {
        if (rows.isEmpty() || !end.hasRows()) return end;
        keep(end.getRows());
        return end.toBuilder()
                .setRows(end.getRows().toBuilder().clearRows().addAllRows(rows))
                .build();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        call = null;
        if (last != null) release();
        else end(new Answer(null, status));
    }

    /**
     * A gateway keeps the locks of a stream that only breaks, and after a reset nginx drops its connection to the gateway. So
     * only a read that is under way is reset at once.
     */
    private void end(Answer end) {
        if (last != null) return;
        last = end;
        hasEndedWell = end.message() != null && !end.message().hasEnded();
        goodUntil = null;
        outbox.clear();
        members.remove(this);
        boolean mustCancel = mayHold && end.message() == null;
        boolean isIdle = end.message() != null || (waiting == null && heardAt != null);
        if (!isIdle) at.miss(end.equals(CANCELLED));
        answer(end);
        afterSignal(mustCancel || isIdle ? () -> part(mustCancel) : this::release);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void afterSignal(Runnable next) {
        CompletableFuture<Void> told = signal.get();
        if (told.isDone()) next.run();
        else told.thenRunAsync(next, at.loop);
    }

    private void part(boolean mustCancel) {
        if (call == null) {
            release();
            return;
        }
        if (mustCancel) call.sendMessage(Request.newBuilder().setCancel(true).build());
        else parted.complete(null);
        call.halfClose();
        partingEnd = at.loop.schedule(this::release, PARTING_MS, TimeUnit.MILLISECONDS);
    }

    private void release() {
        if (isReleased) return;
        isReleased = true;
        parted.complete(null);
        if (partingEnd != null) partingEnd.cancel(false);
        if (call != null) call.cancel("the transaction has ended", null);
        at.release();
    }

    private void answer(Answer answer) {
        rows.clear();
        isInValue = false;
        if (waiting != null) waiting.complete(answer);
        waiting = null;
    }
}
