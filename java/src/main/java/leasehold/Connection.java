package leasehold;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelException;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import leasehold.LeaseholdException.Unavailable;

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

    static final IntegerUnixChannelOption RTO_MAX_MS = new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);
    private static final Map<String, ?> SPREAD =
            Map.of("loadBalancingConfig", List.of(Map.of("pick_first", Map.of("shuffleAddressList", true))));

    /** A message, or else the status that ends its call. */
    record Event<A>(Object call, A message, Status status) {}

    final Endpoint endpoint;
    final EventLoop loop = Threads.LOOPS.next();
    final TlsFolder.Certificates builtOn;
    /** Its calls, and one for the pool until that retires it. */
    final AtomicInteger users = new AtomicInteger(1);
    /** The pool's lock guards these. */
    boolean isStale;

    boolean isRetired;

    private final ManagedChannel channel;
    private final long bornAt;
    private final Set<TlsFolder.Identity> peers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> dialled = new CompletableFuture<>();
    private final CompletableFuture<String> diagnosis = new CompletableFuture<>();
    private final AtomicBoolean isDiagnosing = new AtomicBoolean();
    private volatile boolean wasHeard;
    /** Since when it has owed a word, even if the calls that it owes have been cancelled. */
    private volatile Long askedAt;

    Connection(Endpoint endpoint) {
        this.endpoint = endpoint;
        builtOn = endpoint.certificates();
        ChannelCredentials credentials = builtOn == null
                ? InsecureChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .keyManager(builtOn.own())
                        .trustManager(endpoint.tls.trust(builtOn, peers::add))
                        .build();
        channel = NettyChannelBuilder.forTarget("dns:///" + endpoint.address, credentials)
                .eventLoopGroup(loop)
                .channelFactory(() -> socket(endpoint.backoffMs))
                .executor(loop)
                .flowControlWindow(1 << 20)
                // Neither a proxy's settings nor a DNS record has a say in where calls go or whether they are repeated.
                .proxyDetector(address -> null)
                .disableServiceConfigLookUp()
                .defaultServiceConfig(SPREAD)
                .disableRetry()
                .build();
        bornAt = System.nanoTime();
        followDial(channel.getState(true));
    }

    /** TCP resends soon after a cut, and does not give up on a lease that is still good. */
    static Channel socket(int backoffMs) {
        if (!Epoll.isAvailable()) return new NioSocketChannel();
        var socket = new EpollSocketChannel();
        try {
            socket.config().setTcpUserTimeout(MAX_LEASE_MS).setOption(RTO_MAX_MS, backoffMs);
        } catch (ChannelException e) {
            // Linux before 6.15 refuses the cap, and then only shorter cuts are safe.
        }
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

    void awaitDial() {
        new Countdown(DIAL_WAIT_MS - ageMs()).await(dialled);
    }

    boolean wasHeard() {
        return wasHeard;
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

    void release() {
        if (users.decrementAndGet() == 0) close();
    }

    void close() {
        channel.shutdownNow();
    }

    /** Its channel has dialled again and met another certificate. To revoke the first would close it all the same. */
    boolean hasChangedPeer() {
        return peers.size() > 1;
    }

    void closeIfRevoked() {
        if (peers.stream().anyMatch(endpoint.tls::isRevoked)) close();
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
            hear();
            events.add(new Event<>(this, message, null));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            events.add(new Event<>(this, null, status));
            release();
        }
    }
}
