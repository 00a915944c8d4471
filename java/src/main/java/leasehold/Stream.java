package leasehold;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    /** By both clocks, since only the wall clock counts suspended time. A step of that can only make a lease look shorter. */
    private record Moment(long nanos, long wallMs) {
        Moment plus(long ms) {
            return new Moment(nanos + TimeUnit.MILLISECONDS.toNanos(ms), wallMs + ms);
        }
    }

    /** The last message of an answer, with the rows of all. Or else why the stream broke. */
    record Answer(Response message, Status status) {}

    static final Answer SILENCE = new Answer(null, Status.UNAVAILABLE.withDescription("silence"));
    static final Answer CANCELLED = new Answer(null, Status.CANCELLED.withDescription("by the client"));

    final Connection at;
    private volatile Moment goodUntil;
    private volatile Long heardAt;

    private ClientCall<Request, Response> call;
    private final ArrayDeque<Request> outbox = new ArrayDeque<>();
    /** When each message left, but for the first so many that are forgotten. */
    private final ArrayDeque<Moment> departures = new ArrayDeque<>();

    private final List<leasehold.v1.Row> rows = new ArrayList<>();
    private long forgotten;
    private long serial;
    private CompletableFuture<Answer> waiting;
    /** The answer to every further call. */
    private Answer last;

    /** It releases the connection when it ends. */
    Stream(Connection at) {
        this.at = at;
    }

    /** For how long the locks are proven to last. */
    long leaseLeftMs() {
        Moment end = goodUntil;
        if (end == null) return 0;
        return Math.min(
                TimeUnit.NANOSECONDS.toMillis(end.nanos - System.nanoTime()), end.wallMs - System.currentTimeMillis());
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
                cancel();
            }
        }
        return answer.join();
    }

    void cancel() {
        at.loop.execute(() -> end(CANCELLED));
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
        departures.add(new Moment(System.nanoTime(), System.currentTimeMillis()));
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
                depart(Request.newBuilder()
                        .setPong(message.getPing().getNumber())
                        .build());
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
        end(new Answer(null, status));
    }

    private void end(Answer end) {
        if (last != null) return;
        last = end;
        goodUntil = null;
        outbox.clear();
        answer(end);
        if (call != null) call.cancel("the transaction has ended", null);
        at.release();
    }

    private void answer(Answer answer) {
        rows.clear();
        if (waiting != null) waiting.complete(answer);
        waiting = null;
    }
}
