package leasehold;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.Request;
import leasehold.v1.Response;

/**
 * One gRPC channel to one gateway. Once it has broken, a new one takes its place, with no backoff.
 *
 * <p>Invariant: its calls are used only on its event loop, so they need no lock.
 */
final class Connection {
    static final int MAX_LEASE_MS = 600_000;
    /** How long a call waits for a new connection if an older one would do. */
    private static final long DIAL_WAIT_MS = 1000;

    private static final long DIAL_LIMIT_MS = 20_000;

    /** nginx closes a connection on which it finds over 256 new streams at once, even if they have been cancelled. */
    private static final int MOST_ABANDONED = 64;

    /** A message, or else the status that ends its call. */
    record Event<A>(Object call, A message, Status status) {}

    final Endpoint endpoint;
    final EventLoop loop = Threads.LOOPS.next();
    final TlsFolder.Certificates builtOn;
    /** Its calls, and one for the pool until that retires it. */
    final AtomicInteger users = new AtomicInteger(1);
    /** Its gateway could not give a timestamp, and the pool has yet to hear of that. */
    final AtomicBoolean isRefusing = new AtomicBoolean();
    /** The pool's lock guards these. */
    boolean isStale;

    boolean isRetired;

    private final ManagedChannel channel;
    private final long bornAt;
    /** One for each address that it has dialled. */
    private final List<Channel> sockets = new CopyOnWriteArrayList<>();
    /** The calls that were cancelled unanswered, and that the peer may have yet to read. */
    private final AtomicInteger abandoned = new AtomicInteger();

    private final CompletableFuture<Void> dialled = new CompletableFuture<>();
    private final CompletableFuture<String> diagnosis = new CompletableFuture<>();
    private final AtomicBoolean isDiagnosing = new AtomicBoolean();
    private volatile InetSocketAddress peer;
    private volatile boolean wasHeard;
    /** Since when it has owed a word, even if the calls that it owes have been cancelled. */
    private volatile Long askedAt;

    /** To the endpoint's name, or to one of its addresses. */
    Connection(Endpoint endpoint, InetSocketAddress address) {
        this.endpoint = endpoint;
        builtOn = endpoint.certificates();
        var credentials = builtOn == null ? InsecureChannelCredentials.create() : endpoint.tls.credentials(builtOn);
        var builder = NettyChannelBuilder.forAddress(address, credentials)
                .overrideAuthority(endpoint.address)
                .eventLoopGroup(loop)
                .channelFactory(this::newSocket)
                .executor(loop)
                .flowControlWindow(1 << 20)
                .disableRetry();
        Dialler.use(builder, ready -> peer = ready);
        channel = builder.build();
        bornAt = System.nanoTime();
        followDial(channel.getState(true));
    }

    private Channel newSocket() {
        Channel socket = Sockets.open();
        sockets.removeIf(old -> !old.isOpen());
        sockets.add(socket);
        return socket;
    }

    private void followDial(ConnectivityState state) {
        if (state == ConnectivityState.IDLE || state == ConnectivityState.CONNECTING) {
            channel.notifyWhenStateChanged(state, () -> {
                if (channel.getState(false) == ConnectivityState.CONNECTING) followDial(ConnectivityState.CONNECTING);
                else dialled.complete(null);
            });
        } else {
            dialled.complete(null);
        }
    }

    boolean isReady() {
        return channel.getState(false) == ConnectivityState.READY;
    }

    boolean isDialling() {
        ConnectivityState state = channel.getState(false);
        // gRPC itself would wait for ever on a peer that accepts the connection and says nothing.
        return ageMs() < DIAL_LIMIT_MS
                && (state == ConnectivityState.CONNECTING || (state == ConnectivityState.IDLE && !dialled.isDone()));
    }

    long ageMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - bornAt);
    }

    /** Until it works or has failed, or is no longer young. */
    void awaitDial(long longerMs) {
        new Countdown(DIAL_WAIT_MS + longerMs - ageMs()).await(dialled);
    }

    /** The address that has answered. */
    InetSocketAddress peer() {
        return peer;
    }

    void outlastCut(int leaseMs) {
        loop.execute(() -> sockets.forEach(socket -> Sockets.outlastCut(socket, leaseMs)));
    }

    void hear() {
        wasHeard = true;
        askedAt = null;
    }

    void expectWord() {
        if (askedAt == null) askedAt = System.nanoTime();
    }

    boolean hasOwedWordFor(long ms) {
        Long since = askedAt;
        return since != null && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - since) > ms;
    }

    /** Takes the end of a call that has had no answer. If that was cancelled, a question of the client's own takes its place. */
    void miss(boolean isCancelled) {
        if (!isCancelled) askedAt = null;
        else if (abandoned.incrementAndGet() == 1) followUp(1);
    }

    /** It ends once the peer has read all earlier streams, and shows whether its gateway reaches the cluster. */
    private void followUp(int calls) {
        var call = newCall(GatewayGrpc.getTransactMethod());
        var listener = new ClientCall.Listener<Response>() {
            @Override
            public void onMessage(Response answer) {
                if (answer.hasStartTs()) hear();
                else if (answer.hasEnded() || answer.getError().getTryAnotherGateway()) isRefusing.set(true);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                miss(false);
                int later = abandoned.addAndGet(-calls);
                if (later > 0) followUp(later);
            }
        };
        call.start(listener, new Metadata());
        call.request(Integer.MAX_VALUE);
        call.sendMessage(Request.newBuilder().setStartTs(Session.EMPTY).build());
        call.halfClose();
    }

    boolean isChoked() {
        return abandoned.get() >= MOST_ABANDONED;
    }

    void release() {
        if (users.decrementAndGet() == 0) close();
    }

    void close() {
        channel.shutdownNow();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void closeIfRevoked() {
        loop.execute(() -> {
            for (Channel socket : sockets) {
                SslHandler tls = socket.pipeline().get(SslHandler.class);
                if (tls != null && endpoint.tls.hasRevokedPeer(tls.engine().getSession()))
                    socket.pipeline().context(tls).close();
            }
        });
    }

    <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method) {
        return channel.newCall(method, CallOptions.DEFAULT);
    }

    /** Begins a call that has one request, and releases the connection at its end. It asks for only one message. */
    <Q, A> OpenCall<Q, A> start(MethodDescriptor<Q, A> method, Q request, Queue<Event<A>> events) {
        var open = new OpenCall<Q, A>(events);
        loop.execute(() -> {
            open.call = newCall(method);
            open.call.start(open, new Metadata());
            open.call.request(1);
            open.call.sendMessage(request);
            open.call.halfClose();
        });
        return open;
    }

    LeaseholdException silence() {
        return new Unavailable("gateway " + endpoint.address + " has fallen silent");
    }

    /** It may block. Calls that fail before the gateway has been heard share one diagnosis. */
    LeaseholdException explain(Status status) {
        String cause = status.getCause() == null ? "" : " (" + status.getCause().getMessage() + ")";
        String where = "gateway " + endpoint.address + ": ";
        String message = where + Objects.toString(status.getDescription(), "the stream was closed") + cause;
        return switch (status.getCode()) {
            case INVALID_ARGUMENT, OUT_OF_RANGE -> new LeaseholdException.Invalid(message);
            case PERMISSION_DENIED -> new LeaseholdException.Forbidden(message);
            case FAILED_PRECONDITION -> new LeaseholdException.Incompatible(message);
            case RESOURCE_EXHAUSTED -> new LeaseholdException.Overloaded(message).asTransient(true);
            case UNIMPLEMENTED ->
                new Unavailable(where + "that is no Leasehold gateway, or is too old: upgrade the gateways first")
                        .asTransient(false);
            default -> {
                String why = wasHeard || isReady() || channel.isShutdown() ? "" : diagnose();
                yield why.isEmpty() ? new Unavailable(message) : new Unavailable(where + why).asTransient(false);
            }
        };
    }

    private String diagnose() {
        if (!isDiagnosing.getAndSet(true)) Threads.BACKGROUND.execute(() -> diagnosis.complete(endpoint.diagnose()));
        new Countdown(endpoint.probeMs).await(diagnosis);
        return diagnosis.getNow("");
    }

    /** Any thread may use it. */
    final class OpenCall<Q, A> extends ClientCall.Listener<A> {
        private final Queue<Event<A>> events;
        private ClientCall<Q, A> call;
        private boolean isAnswered;

        private OpenCall(Queue<Event<A>> events) {
            this.events = events;
        }

        void askForMore() {
            loop.execute(() -> call.request(1));
        }

        void cancel() {
            loop.execute(() -> call.cancel("it is no longer wanted", null));
        }

        @Override
        public void onMessage(A message) {
            isAnswered = true;
            hear();
            events.add(new Event<>(this, message, null));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (!isAnswered) miss(status.getCode() == Status.Code.CANCELLED);
            events.add(new Event<>(this, null, status));
            release();
        }
    }
}
