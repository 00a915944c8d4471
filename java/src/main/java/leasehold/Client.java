package leasehold;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import leasehold.LeaseholdException.Cancelled;
import leasehold.LeaseholdException.Invalid;
import leasehold.LeaseholdException.TooOld;
import leasehold.v1.Available;
import leasehold.v1.DropSnapshotRequest;
import leasehold.v1.FindHoldRequest;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.GetAvailableRequest;
import leasehold.v1.GetOutcomeRequest;
import leasehold.v1.Held;
import leasehold.v1.NamedSnapshots;
import leasehold.v1.Request;
import leasehold.v1.Rerun;
import leasehold.v1.Response;

/** Talks to a cluster's gateways, and connects at its first call. Share one among all threads. */
public final class Client implements AutoCloseable {
    private static final Options DEFAULTS = Options.of()
            .lease(Duration.ofSeconds(5))
            .lockWait(Duration.ofSeconds(30))
            .attempts(10);
    /** The quicker generators may be alike in processes that start together. */
    private static final SecureRandom RUN_IDS = new SecureRandom();

    /** What became of a transaction. */
    public enum Outcome {
        COMMITTED,
        ROLLED_BACK,
        UNDECIDED
    }

    /**
     * An open hold, and what it publishes under a key. No time is left if only a resumer keeps it, or it may have run out on the answer's way. The handle works for as
     * long as the one that the detach gave, but is spelled differently.
     */
    public record FoundHold(Bytes value, Duration left, String handle) {}

    /** The body of a transaction. */
    @FunctionalInterface
    public interface Work<E extends Exception> {
        void run(Transaction txn) throws E;
    }

    /** The body of a transaction that has a result. */
    @FunctionalInterface
    public interface Query<T, E extends Exception> {
        T call(Transaction txn) throws E;
    }

    /** The settings of a client. */
    public static final class Builder {
        private String gateways = environment("LEASEHOLD_GATEWAY", "127.0.0.1:7500");
        private String tls = environment("LEASEHOLD_TLS", "");
        private long timeoutMs = 10_000;
        private Options defaults = DEFAULTS;

        private Builder() {}

        /** Commas may separate them too. The default is LEASEHOLD_GATEWAY, or else 127.0.0.1:7500. */
        public Builder gateways(String... addresses) {
            gateways = String.join(",", addresses);
            return this;
        }

        /** A client folder from {@code leasehold certs}, which is read again every second. The default is LEASEHOLD_TLS. */
        public Builder tls(Path folder) {
            tls = folder.toAbsolutePath().toString();
            return this;
        }

        /** How long a call waits on silent gateways, and how long a lost commit is asked after. The default is 10 s. */
        public Builder timeout(Duration length) {
            timeoutMs = Integer.toUnsignedLong(Checks.millis32("a timeout", length, 1));
            return this;
        }

        /** For all its transactions. */
        public Builder defaults(Options options) {
            defaults = options.over(DEFAULTS);
            return this;
        }

        public Client build() {
            return new Client(this);
        }

        private static String environment(String name, String otherwise) {
            String value = System.getenv(name);
            return value == null || value.isEmpty() ? otherwise : value;
        }
    }

    final Pool calls;
    /** A watch's stream has connections of its own: at a proxy, one that is unread can block its connection. */
    final Pool feeds;

    final Set<Watch> watches = ConcurrentHashMap.newKeySet();
    final OpenSnapshots openSnapshots = new OpenSnapshots();
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final Options defaults;
    private volatile boolean isClosed;

    private Client(Builder settings) {
        TlsFolder tls = settings.tls.isEmpty() ? null : new TlsFolder(Path.of(settings.tls));
        defaults = settings.defaults;
        var endpoints = Endpoint.listOf(settings.gateways, tls, settings.timeoutMs);
        calls = new Pool(endpoints, settings.timeoutMs);
        feeds = new Pool(endpoints, settings.timeoutMs);
        if (tls != null) follow(tls);
    }

    public static Builder builder() {
        return new Builder();
    }

    /** With the default settings. */
    public static Client open(String gateways) {
        return builder().gateways(gateways).build();
    }

    private void follow(TlsFolder tls) {
        Threads.inBackgroundAfter(1000, () -> {
            if (isClosed) return;
            follow(tls);
            tls.refresh();
            calls.closeRevoked();
            feeds.closeRevoked();
        });
    }

    /** Begins a transaction, for try-with-resources. Its lease is renewed until it is closed. */
    public Transaction begin() {
        return begin(Options.of());
    }

    public Transaction begin(Options options) {
        return new Transaction(open(newRun(options).build(), 0));
    }

    /** Runs the work and commits, again after transient failures, but never if it has committed or may have. */
    public <E extends Exception> void run(Work<E> work) throws E {
        run(Options.of(), work);
    }

    public <E extends Exception> void run(Options options, Work<E> work) throws E {
        call(options, txn -> {
            work.run(txn);
            return null;
        });
    }

    /** Like {@code run}, but gives the result of the attempt that committed. */
    public <T, E extends Exception> T call(Query<T, E> work) throws E {
        return call(Options.of(), work);
    }

    public <T, E extends Exception> T call(Options options, Query<T, E> work) throws E {
        var run = newRun(options).build();
        Rerun.Builder rerun = Rerun.newBuilder();
        for (int failures = 1, streams = 0; ; failures++) {
            Session session = open(run, streams);
            try (Transaction txn = new Transaction(session)) {
                if (!rerun.getToken().isEmpty() || !rerun.getState().isEmpty())
                    session.call(Request.newBuilder().setRerun(rerun));
                rerun.clearToken();
                T result = work.call(txn);
                session.complete();
                return result;
            } catch (Exception e) {
                session.review(e);
                if (!(e instanceof LeaseholdException own)
                        || !own.isTransient()
                        || failures >= options.over(defaults).attempts) throw e;
                streams = session.link.nextAttempt();
                if (rerun.getToken().isEmpty()) rerun.setToken(session.token());
                if (own.details().hasRetry()) {
                    rerun.setState(own.details().getRetry().getState());
                    Countdown.sleep(own.details().getRetry().getAfterMs());
                } else {
                    Countdown.sleep(ThreadLocalRandom.current().nextLong(2L << Math.min(failures, 9)));
                }
            }
        }
    }

    /** Takes over a detached transaction. If you close it without ending it, the handle works again. */
    public Transaction resume(String handle) {
        return resume(handle, Options.of());
    }

    public Transaction resume(String handle, Options options) {
        return openWith(
                Request.newBuilder().setResume(handle), newRun(options), (session, answer) -> new Transaction(session));
    }

    /** Keeps a detached transaction for at least so long from now, under the same handle. Gives the time that it has left. */
    public Duration extend(String handle, Duration ttl) {
        return Duration.ofMillis(calls.extend(handle, Checks.millis32("a ttl", ttl, 0), false));
    }

    /** The open hold that publishes a key. */
    public Optional<FoundHold> findHold(Bytes key) {
        var request = FindHoldRequest.newBuilder().setKey(Checks.key(key)).build();
        Moment began = Moment.now();
        var found = calls.ask(GatewayGrpc.getFindHoldMethod(), request, answer -> answer.getError());
        if (!found.hasValue()) return Optional.empty();
        Duration left = Duration.ofMillis(Math.max(began.plus(found.getLeftMs()).leftMs(), 0));
        return Optional.of(new FoundHold(new Bytes(found.getValue()), left, found.getHandle()));
    }

    /** What a new transaction could take from a counter now: its value, less all that is reserved. */
    public long available(Bytes key) {
        var request = GetAvailableRequest.newBuilder().setKey(Checks.key(key)).build();
        return calls.ask(GatewayGrpc.getGetAvailableMethod(), request, Available::getError)
                .getAmount();
    }

    /** Reads the latest committed value. Gives {@code null} if there is no such row. */
    public Bytes get(Bytes key) {
        try (Transaction txn = begin()) {
            return txn.get(key);
        }
    }

    public Bytes get(String key) {
        return get(Bytes.of(key));
    }

    /** Writes one row, in a transaction of its own. So do {@code delete} and {@code add}. */
    public void put(Bytes key, Bytes value) {
        run(txn -> txn.put(key, value));
    }

    public void put(String key, String value) {
        run(txn -> txn.put(key, value));
    }

    public void put(Bytes key, Bytes value, Duration ttl) {
        run(txn -> txn.put(key, value, ttl));
    }

    public void delete(Bytes key) {
        run(txn -> txn.delete(key));
    }

    public void add(Bytes key, long amount) {
        run(txn -> txn.add(key, amount));
    }

    /** The keys of a range that are locked. For a seat map, ask this first and scan afterwards. */
    public List<Bytes> held(Range keys) {
        if (keys.scan.getReverse()) throw new Invalid("locked keys cannot be listed in reverse");
        Held.Builder held = Held.newBuilder().setStart(keys.scan.getStart());
        if (keys.scan.hasEnd()) held.setEnd(keys.scan.getEnd());
        if (keys.scan.hasLimit()) held.setLimit(keys.scan.getLimit());
        try (Transaction txn = begin()) {
            return txn.session.call(Request.newBuilder().setHeld(held)).getRows().getRowsList().stream()
                    .map(row -> new Bytes(row.getKey()))
                    .toList();
        }
    }

    /** The latest committed state. */
    public Snapshot snapshot() {
        return snapshot(leasehold.v1.Snapshot.newBuilder());
    }

    /** A restored cluster takes it only while this client has a snapshot open there. */
    public Snapshot snapshot(long timestamp) {
        return snapshot(timestamp, "");
    }

    /** The same on any cluster, since it names the one that issued the timestamp. */
    public Snapshot snapshot(long timestamp, String cluster) {
        return snapshot(leasehold.v1.Snapshot.newBuilder()
                .setTimestamp(timestamp)
                .setCluster(openSnapshots.clusterOf(timestamp, Checks.text("a cluster", cluster))));
    }

    /** At a time by the cluster's clock. */
    public Snapshot snapshot(Instant time) {
        long ms = time.isAfter(Instant.EPOCH)
                ? Checks.millis("a time", Duration.between(Instant.EPOCH, time.truncatedTo(ChronoUnit.MILLIS)), 0)
                : 0;
        return snapshot(leasehold.v1.Snapshot.newBuilder().setUnixMs(ms));
    }

    /** One that has been kept. */
    public Snapshot snapshot(String name) {
        return snapshot(leasehold.v1.Snapshot.newBuilder().setName(Checks.text("a name", name)));
    }

    private Snapshot snapshot(leasehold.v1.Snapshot.Builder at) {
        // It has no locks, so a pause need not end it.
        var options = newRun(Options.of()).setLeaseMs(Connection.MAX_LEASE_MS).clearSerializable();
        return openWith(
                Request.newBuilder().setSnapshot(at),
                options,
                (session, answer) -> openSnapshots.add(new Snapshot(session, answer, openSnapshots)));
    }

    /** Those that have been given a name. */
    public List<Snapshot.Named> snapshots() {
        return listSnapshots().getSnapshotsList().stream()
                .map(one -> new Snapshot.Named(
                        one.getName(),
                        one.getTimestamp(),
                        Duration.ofMillis(one.getAgeMs()),
                        Duration.ofMillis(one.getLeftMs()),
                        one.getLost()))
                .toList();
    }

    /** Says whether there was one of that name. */
    public boolean dropSnapshot(String name) {
        NamedSnapshots listed = listSnapshots();
        for (var one : listed.getSnapshotsList()) {
            if (!one.getName().equals(name)) continue;
            // With these, a copy that a gateway completes late undoes no later keep.
            var request = DropSnapshotRequest.newBuilder().setName(name).setTimestamp(one.getTimestamp());
            if (listed.hasHeard()) request.setHeard(listed.getHeard());
            return calls.ask(GatewayGrpc.getDropSnapshotMethod(), request.build())
                    .getExisted();
        }
        return false;
    }

    private NamedSnapshots listSnapshots() {
        return calls.ask(GatewayGrpc.getListSnapshotsMethod(), Session.EMPTY);
    }

    /** Follows the commits to a range, from when this returns. */
    public Watch watch(Range keys) {
        return watch(keys, WatchOptions.of());
    }

    public Watch watch(Range keys, WatchOptions options) {
        Watch watch = new Watch(this, keys, options);
        watches.add(watch);
        try {
            if (isClosed) throw Pool.closed();
            watch.open();
            return watch;
        } catch (LeaseholdException e) {
            watch.close();
            throw isClosed ? Pool.closed() : e;
        }
    }

    /** What became of a transaction, whichever client ran it. None of its failures is transient. */
    public Outcome outcome(String token) {
        return outcome(GetOutcomeRequest.newBuilder().setToken(token));
    }

    /** Like {@code outcome}, but rolls an undecided transaction back, so the answer is final. */
    public Outcome settle(String token) {
        return outcome(GetOutcomeRequest.newBuilder().setToken(token).setSettle(true));
    }

    private Outcome outcome(GetOutcomeRequest.Builder request) {
        try {
            var answer = calls.ask(GatewayGrpc.getGetOutcomeMethod(), request.build());
            Session.noteCommit(answer.getTimestamp());
            return switch (answer.getState()) {
                case COMMITTED -> Outcome.COMMITTED;
                case ROLLED_BACK -> Outcome.ROLLED_BACK;
                case UNDECIDED -> Outcome.UNDECIDED;
                default ->
                    throw new TooOld("the store no longer remembers that transaction, or it was another cluster's");
            };
        } catch (LeaseholdException e) {
            throw e.asFinal();
        }
    }

    /** Rolls open transactions back, gives resumed holds back, and closes watches. */
    @Override
    public void close() {
        isClosed = true;
        List<Session> open = List.copyOf(sessions);
        for (Session session : open) session.fail(Pool.closed());
        var closing = watches.stream().map(watch -> CompletableFuture.runAsync(watch::close, Threads.BACKGROUND));
        Countdown.join(CompletableFuture.allOf(closing.toArray(CompletableFuture<?>[]::new)));
        // The commits that this has interrupted now ask what became of them.
        Countdown limit = new Countdown(1000);
        for (Session session : open) session.awaitCommit(limit);
        calls.close();
        feeds.close();
    }

    private leasehold.v1.Options.Builder newRun(Options options) {
        // Nothing is sent ahead of an answer.
        return options.over(defaults).set.toBuilder()
                .setCommitDespiteErrors(true)
                .setTakesSplitValues(true)
                .setPingMs((int) (calls.timeoutMs / 4))
                .setRunId(RUN_IDS.nextLong());
    }

    private Session open(leasehold.v1.Options options, int firstAttempt) {
        if (Thread.currentThread().isInterrupted()) throw new Cancelled();
        Session session = new Session(new Link(calls, options, firstAttempt), sessions::remove);
        sessions.add(session);
        if (!isClosed) return session;
        sessions.remove(session);
        throw Pool.closed();
    }

    private <T> T openWith(
            Request.Builder first, leasehold.v1.Options.Builder options, BiFunction<Session, Response, T> make) {
        Session session = open(options.build(), 0);
        try {
            return make.apply(session, session.call(first));
        } catch (LeaseholdException e) {
            session.leave();
            throw e;
        }
    }
}
