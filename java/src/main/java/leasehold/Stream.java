package leasehold;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    /** For the gateway to take the word that it is cancelled. gRPC drops what a cancelled call has not yet sent. */
    static final long PARTING_MS = 1000;

    /** The last message of an answer, with the rows of all. Or else why the stream broke. */
    record Answer(Response message, Status status) {}

    static final Answer SILENCE = new Answer(null, Status.UNAVAILABLE.withDescription("silence"));
    static final Answer CANCELLED = new Answer(null, Status.CANCELLED.withDescription("by the client"));

    final Connection at;
    /** Is called after each change of the lease. The gateway learns of that only once its result has completed. */
    private final Supplier<CompletableFuture<Void>> signal;

    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private volatile boolean hasEndedWell;
    private volatile Moment goodUntil;
    private volatile Long heardAt;

    private ClientCall<Request, Response> call;
    private final ArrayDeque<Request> outbox = new ArrayDeque<>();
    /** When each message left, but for the first so many that are forgotten. */
    private final ArrayDeque<Moment> departures = new ArrayDeque<>();

    private final List<leasehold.v1.Row> rows = new ArrayList<>();
    private long forgotten;
    private long serial;
    /** A call has left that may be answered with a token. */
    private boolean mayHold;

    private CompletableFuture<Answer> waiting;
    /** The answer to every further call. */
    private Answer last;

    /** It releases the connection when it ends. */
    Stream(Connection at, Supplier<CompletableFuture<Void>> signal) {
        this.at = at;
        this.signal = signal;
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
        Long heard = heardAt;
        at.loop.execute(() -> send(messages, answer));
        for (var limit = new Countdown(firstMs);
                !new Countdown(Math.min(limit.leftMs(), Countdown.TICK_MS)).await(answer); ) {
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

    /** Completes when it needs its connection no more. */
    CompletableFuture<Void> cancel() {
        at.loop.execute(() -> end(CANCELLED));
        return released;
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
        departures.add(Moment.now());
        call.sendMessage(message);
    }

    @Override
    public void onMessage(Response message) {
        at.hear();
        if (last != null) return;
        heardAt = System.nanoTime();
        Lease lease = message.getLease();
        if (lease.getSerial() > serial && lease.getReceived() > 0) {
            for (; forgotten + 1 < lease.getReceived() && departures.size() > 1; forgotten++) departures.remove();
            serial = lease.getSerial();
            goodUntil = departures.element().plus(lease.getGoodMs());
        }
        switch (message.getKindCase()) {
            case KIND_NOT_SET -> {}
            case PING ->
                afterSignal(() -> depart(Request.newBuilder()
                        .setPong(message.getPing().getNumber())
                        .build()));
            case ENDED, COMMITTED, HANDLE -> end(new Answer(message, null));
            default -> {
                if (message.getRows().getMore()) rows.addAll(message.getRows().getRowsList());
                else answer(new Answer(whole(message), null));
            }
        }
    }

    private Response whole(Response end) {
        if (rows.isEmpty() || !end.hasRows()) return end;
        rows.addAll(end.getRows().getRowsList());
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

    /** A gateway keeps the locks of a stream that only breaks. */
    private void end(Answer end) {
        if (last != null) return;
        last = end;
        hasEndedWell = end.message() != null && !end.message().hasEnded();
        goodUntil = null;
        outbox.clear();
        answer(end);
        afterSignal(mayHold && end.message() == null ? this::part : this::release);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void afterSignal(Runnable next) {
        CompletableFuture<Void> told = signal.get();
        if (told.isDone()) next.run();
        else told.thenRunAsync(next, at.loop);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void part() {
        if (call == null) {
            release();
            return;
        }
        call.sendMessage(Request.newBuilder().setCancel(true).build());
        call.halfClose();
        at.loop.schedule(this::release, PARTING_MS, TimeUnit.MILLISECONDS);
    }

    private void release() {
        if (!released.complete(null)) return;
        if (call != null) call.cancel("the transaction has ended", null);
        at.release();
    }

    private void answer(Answer answer) {
        rows.clear();
        if (waiting != null) waiting.complete(answer);
        waiting = null;
    }
}
