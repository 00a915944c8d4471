package leasehold;

import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import leasehold.LeaseholdException.Cancelled;
import leasehold.LeaseholdException.Invalid;
import leasehold.LeaseholdException.Overloaded;
import leasehold.LeaseholdException.Unavailable;
import leasehold.v1.ExtendHoldRequest;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.HoldExtended;

/**
 * The connections to a client's gateways. It uses one gateway until that fails, and then the next.
 *
 * <p>Invariant: a connection that works is kept until a newer one does, since its name may no longer resolve.
 *
 * <p>Invariant: no connection is closed under a call, unless the client is closed or the gateway revoked.
 */
final class Pool {
    static final long ROUND_PAUSE_MS = 50;
    /** Proxies allow 100 streams on a connection, and gRPC makes any more wait. */
    private static final int CROWD = 64, FULL = 96;
    /** The first try is short, since the connection may be stuck while a new one would work. */
    private static final long FIRST_TRY_MS = 2000;

    /** The spare is stale or crowded but works. There is none if the wanted one works. */
    private record Choice(Connection wanted, Connection spare) {}

    final long timeoutMs;
    final Members members = new Members();
    private final List<Endpoint> endpoints;
    private final ReentrantLock lock = new ReentrantLock();
    /** Oldest first, with the retired ones that may still have calls. */
    private final List<Connection> connections = new CopyOnWriteArrayList<>();
    /** By their latest failures. */
    private final Set<Endpoint> setUpWrongly = new HashSet<>();

    /** The ends of streams that may be telling their gateways to free their locks. */
    private final Set<CompletableFuture<Void>> partings = ConcurrentHashMap.newKeySet();

    private int current;
    private boolean isClosed;

    Pool(List<Endpoint> endpoints, long timeoutMs) {
        this.endpoints = endpoints;
        this.timeoutMs = timeoutMs;
    }

    static Invalid closed() {
        return new Invalid("the client is closed");
    }

    int size() {
        return endpoints.size();
    }

    /** The connection for a call, which must release it. */
    Connection acquire() {
        Choice choice;
        boolean isSpareFull;
        lock.lock();
        try {
            if (isClosed) throw closed();
            choice = choose();
            choice.wanted.users.incrementAndGet();
            isSpareFull = choice.spare != null && choice.spare.users.incrementAndGet() > FULL;
        } finally {
            lock.unlock();
        }
        Connection chosen = choice.wanted;
        if (choice.spare != null) {
            try {
                chosen.awaitDial(isSpareFull ? timeoutMs / 3 : 0);
            } catch (Cancelled e) {
                chosen.release();
                choice.spare.release();
                throw e;
            }
            boolean takesSpare = !chosen.isReady() && choice.spare.isReady() && !choice.spare.isChoked();
            (takesSpare ? chosen : choice.spare).release();
            if (takesSpare) chosen = choice.spare;
        }
        chosen.expectWord();
        return chosen;
    }

    private Choice choose() {
        Endpoint to = endpoints.get(current);
        Connection wanted = null;
        Connection spare = null;
        for (Connection one : connections) {
            if (one.endpoint != to || one.isRetired) continue;
            // Calls that are interrupted before they time out must not keep the client on a dead gateway.
            if (one.hasOwedWordFor(timeoutMs / 2)) {
                // A stale one's silence may be from its gateway's last turn.
                if (!one.isStale) avoid(to, true);
                retire(one);
                return choose();
            }
            if (one.isRefusing.getAndSet(false) && !one.isStale) {
                avoid(to, true);
                return choose();
            }
            boolean isOutdated = !Objects.equals(one.builtOn, to.certificates());
            if (isOutdated && !to.certificates().stillTrust(one.builtOn)) {
                retire(one);
                continue;
            }
            one.isStale |= isOutdated;
            boolean isFree = !one.isStale && one.users.get() <= CROWD;
            if (one.isReady()) {
                if (one.isChoked()) continue;
                if (isFree) {
                    for (Connection other : connections) if (other.isStale && other.endpoint == to) retire(other);
                    return new Choice(one, null);
                }
                if (spare == null || one.users.get() < spare.users.get()) spare = one;
            } else if (one.isDialling()) {
                if (isFree && wanted == null) wanted = one;
            } else if (spare != null && one.ageMs() < ROUND_PAUSE_MS) {
                return new Choice(spare, null);
            } else {
                retire(one);
            }
        }
        if (wanted == null) {
            connections.removeIf(one -> one.users.get() == 0);
            wanted = new Connection(to, to.unresolved());
            connections.add(wanted);
        }
        return new Choice(wanted, spare);
    }

    private static void retire(Connection connection) {
        if (!connection.isRetired) connection.release();
        connection.isRetired = true;
    }

    /**
     * Sends later calls to the next gateway, and to this one on a new connection, since it may be a balancer's. Gives the
     * cause, made transient if that is this gateway's setup and another's may be right.
     */
    LeaseholdException moveOn(Connection from, LeaseholdException cause, boolean isSilent) {
        lock.lock();
        try {
            avoid(from.endpoint, !from.isStale && !from.isRetired);
            if (isSilent) retire(from);
            // Dials ahead, or the next call would wait for that.
            if (!isSilent && !isClosed && from.isReady()) choose();
            if (!(cause instanceof Unavailable) || cause.isTransient()) {
                setUpWrongly.remove(from.endpoint);
                return cause;
            }
            setUpWrongly.add(from.endpoint);
            if (setUpWrongly.size() == size()) return cause;
            return new Unavailable(cause.getMessage() + " (another gateway may work, or come back)");
        } finally {
            lock.unlock();
        }
    }

    void avoid(Endpoint failed, boolean isNews) {
        lock.lock();
        try {
            if (endpoints.get(current) == failed) current = (current + 1) % size();
            for (Connection one : connections) one.isStale |= isNews && one.endpoint == failed;
        } finally {
            lock.unlock();
        }
    }

    void closeRevoked() {
        connections.forEach(Connection::closeIfRevoked);
    }

    @SuppressWarnings({"FutureReturnValueIgnored", "CollectionUndefinedEquality"})
    void closeAfter(CompletableFuture<Void> parting) {
        if (!parting.isDone() && partings.add(parting)) parting.thenRun(() -> partings.remove(parting));
    }

    void close() {
        var limit = new Countdown(LeaseSignal.PATIENCE_MS + Stream.PARTING_MS);
        partings.forEach(limit::awaitDespiteInterrupt);
        lock.lock();
        try {
            isClosed = true;
            connections.forEach(Connection::close);
        } finally {
            lock.unlock();
        }
    }

    /** Gives the time that is sure to be left. If that is under half of the answer's, it asks once more. */
    long extend(String handle, int ttlMs, boolean restarts) {
        var request = ExtendHoldRequest.newBuilder()
                .setHandle(handle)
                .setTtlMs(ttlMs)
                .setRestarts(restarts)
                .build();
        for (boolean isLast : new boolean[] {false, true}) {
            Moment began = Moment.now();
            long saidMs = ask(GatewayGrpc.getExtendHoldMethod(), request, HoldExtended::getError)
                    .getLeftMs();
            long leftMs = began.plus(saidMs).leftMs();
            if (leftMs > (isLast ? 0 : saidMs / 2)) return leftMs;
        }
        throw new Unavailable("the gateway's answers take longer than the hold has left");
    }

    /** For the answers that carry their own error. */
    <Q, A> A ask(MethodDescriptor<Q, A> method, Q request, Function<A, leasehold.v1.Error> errorIn) {
        return ask(method, request, timeoutMs, answer -> {
            if (!errorIn.apply(answer).getKind().isEmpty()) throw LeaseholdException.of(errorIn.apply(answer));
        });
    }

    <Q, A> A ask(MethodDescriptor<Q, A> method, Q request) {
        return ask(method, request, timeoutMs, answer -> {});
    }

    /**
     * Makes a call at each gateway in turn, until the time is up. A try that has run out of patience stays open, since its
     * answer may only be slow. The check throws the error that an answer holds, so that another gateway is asked.
     */
    <Q, A> A ask(MethodDescriptor<Q, A> method, Q request, long limitMs, Consumer<A> check) {
        var events = new LinkedTransferQueue<Connection.Event<A>>();
        List<Connection.OpenCall<Q, A>> tries = new ArrayList<>();
        Countdown total = new Countdown(limitMs);
        long patienceMs = Math.min(FIRST_TRY_MS, timeoutMs / 2);
        try {
            for (int refusals = 0; ; ) {
                if (Thread.currentThread().isInterrupted()) throw new Cancelled();
                Connection at = acquire();
                boolean wasReady = at.isReady();
                var call = at.start(method, request, events);
                tries.add(call);
                Countdown limit = new Countdown(Math.min(patienceMs, total.leftMs()));
                var event = limit.poll(events, total);
                while (event != null && event.message() == null && event.call() != call)
                    event = limit.poll(events, total);
                LeaseholdException failure;
                try {
                    if (event == null) throw at.silence();
                    if (event.message() == null) throw at.explain(event.status());
                    check.accept(event.message());
                    tries.remove(event.call());
                    return event.message();
                } catch (LeaseholdException e) {
                    if (!e.mayBeTheGateways() && !(e instanceof Overloaded)) throw e;
                    // Only a new connection shows that the answer is slow. In a cut, the dials must stay frequent.
                    if (event == null && at.isReady() && !wasReady) patienceMs *= 2;
                    failure = moveOn(at, e, event == null);
                }
                refusals = failure.isTransient() ? 0 : refusals + 1;
                if (refusals >= size() || total.leftMs() <= ROUND_PAUSE_MS) throw failure;
                if (tries.size() % size() == 0) Countdown.sleep(ROUND_PAUSE_MS);
            }
        } finally {
            tries.forEach(Connection.OpenCall::cancel);
        }
    }
}
