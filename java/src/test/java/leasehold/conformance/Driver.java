package leasehold.conformance;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import leasehold.Bytes;
import leasehold.Client;
import leasehold.LeaseholdException;
import leasehold.Reader;
import leasehold.Row;
import leasehold.Scan;
import leasehold.Snapshot;
import leasehold.Transaction;
import leasehold.Watch;

/** Lets the conformance suite use the client, through its public API only. See conformance/README.md. */
public final class Driver {
    private static final Gson JSON = new GsonBuilder().serializeNulls().create();
    private static final PrintWriter OUTPUT = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    private static final Map<String, Object> OBJECTS = new ConcurrentHashMap<>();
    private static final Map<String, Exception> FAILURES = new ConcurrentHashMap<>();
    private static final AtomicInteger NAMES = new AtomicInteger();

    /** A transaction or a snapshot whose work is running. */
    private static final class Block {
        final Reader reader;
        final CompletableFuture<Exception> ending = new CompletableFuture<>();
        /** An application would then not go on to commit. */
        volatile boolean isEndedByWork;
        /** The work is to count as the one that has done that. */
        volatile boolean isGivenUpByWork;
        /** Nor would it take a rollback for the end of such a hold. */
        volatile boolean mayBeFound;

        Block(Reader reader) {
            this.reader = reader;
        }
    }

    /** As in docs/java.md. */
    private static final class Signal {
        volatile LeaseholdException failure;

        @SuppressWarnings("FutureReturnValueIgnored")
        Signal(Transaction txn) {
            var lost = txn.nextHandle().isPresent()
                    ? new LeaseholdException.Unavailable("the lease is lost")
                    : new LeaseholdException.Expired("the lease is lost");
            txn.whenLeaseLost().thenRun(() -> failure = lost);
        }
    }

    private Driver() {}

    public static void main(String[] args) throws IOException {
        OUTPUT.println(JSON.toJson(Map.of(
                "features",
                List.of("cancel", "cancel_any", "detour", "ed25519", "lease_signal", "renewal", "reuse", "stall"))));
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            var request = JsonParser.parseString(line).getAsJsonObject();
            Arguments head = new Arguments(request);
            Thread thread = new Thread(
                    () -> answer(request.get("id").getAsInt(), head, new Arguments(request.getAsJsonObject("with"))));
            thread.setDaemon(true);
            thread.start();
        }
    }

    private static void say(int id, String field, Object value) {
        OUTPUT.println(JSON.toJson(fields("id", id, field, value)));
    }

    private static Map<Object, Object> fields(Object... namesAndValues) {
        Map<Object, Object> fields = new HashMap<>();
        for (int at = 0; at < namesAndValues.length; at += 2)
            fields.put(namesAndValues[at], toJson(namesAndValues[at + 1]));
        return fields;
    }

    private static Object toJson(Object value) {
        if (value instanceof Bytes bytes) return new String(bytes.toByteArray(), StandardCharsets.ISO_8859_1);
        if (value instanceof List<?> list)
            return list.stream().map(Driver::toJson).toList();
        if (value instanceof Row row) return toJson(Arrays.asList(row.key(), row.value()));
        if (value instanceof Long timestamp) return timestamp == 0 ? null : timestamp.toString();
        if (value instanceof Duration length) return (double) length.toMillis();
        return value instanceof Enum<?> outcome ? outcome.name().toLowerCase(Locale.ROOT) : value;
    }

    private static String keep(Object object) {
        String name = String.valueOf(NAMES.incrementAndGet());
        OBJECTS.put(name, object);
        return name;
    }

    private static void answer(int id, Arguments head, Arguments with) {
        if (with.has("cancel_after_ms")) {
            CompletableFuture.delayedExecutor(with.number("cancel_after_ms"), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(Thread.currentThread()::interrupt);
        }
        try {
            say(id, "ok", perform(id, head.has("on") ? OBJECTS.get(head.text("on")) : null, head.text("call"), with));
        } catch (Exception e) {
            FAILURES.put(String.valueOf(id), e);
            var error = fields("kind", e instanceof IOException ? "application" : "driver", "message", e.toString());
            if (e instanceof NumberFormatException)
                error = fields("kind", "invalid", "message", "Java's amounts are 64-bit");
            if (e instanceof LeaseholdException own) {
                error = fields(
                        "kind",
                        own.kind(),
                        "message",
                        own.getMessage(),
                        "transient",
                        own.isTransient(),
                        "keys",
                        own.keys(),
                        "holder",
                        own.holder(),
                        "holder_name",
                        own.holderName());
            }
            if (e instanceof LeaseholdException.CommitUnknown unknown) error.put("token", unknown.token());
            say(id, "error", error);
        }
    }

    private static Object perform(int id, Object on, String call, Arguments with) throws Exception {
        if (on instanceof Client db) return onClient(id, db, call, with);
        if (on instanceof Block block) return onBlock(block, call, with);
        if (on instanceof Watch watch) return onWatch(watch, call, with);
        if (on instanceof Signal signal) {
            if (signal.failure != null) throw signal.failure;
            return null;
        }
        if (on instanceof Scan scan) {
            List<Row> rows = new ArrayList<>();
            while ((!with.has("count") || rows.size() < with.number("count")) && scan.hasNext()) rows.add(scan.next());
            return rows;
        }
        switch (call) {
            case "connect" -> {
                return keep(connect(with));
            }
            case "sleep" -> Thread.sleep(with.number("for_ms"));
            case "reuse" -> Arguments.reuseBuffers();
            default -> throw new IllegalArgumentException(call);
        }
        return null;
    }

    private static Client connect(Arguments with) {
        var builder = Client.builder()
                .gateways(with.keys("gateways").stream().map(Bytes::toString).toArray(String[]::new));
        if (OBJECTS.isEmpty()) {
            // A new JVM loads gRPC's classes within its first call, which on a busy machine outlasts the cases' short
            // timeouts.
            try (Client first = builder.timeout(Duration.ofMinutes(1)).build()) {
                first.get("warm");
            }
            builder.timeout(Duration.ofSeconds(10));
        }
        if (with.has("timeout_ms")) builder.timeout(with.duration("timeout_ms"));
        if (with.has("tls") && !with.text("tls").isEmpty()) builder.tls(Path.of(with.text("tls")));
        return builder.defaults(with.options()).build();
    }

    private static Block enter(int id, Reader reader) throws Exception {
        Block block = new Block(reader);
        say(id, "work", keep(block));
        if (block.ending.get() != null) throw block.ending.get();
        if (block.isGivenUpByWork) reader.close();
        return block;
    }

    private static Object onClient(int id, Client db, String call, Arguments with) throws Exception {
        switch (call) {
            case "transaction", "resume" -> {
                try (Transaction txn = with.has("handle")
                        ? db.resume(with.text("handle"), with.options())
                        : db.begin(with.options())) {
                    Block block = enter(id, txn);
                    if (!block.isEndedByWork || block.mayBeFound) txn.commit();
                }
            }
            case "snapshot" -> {
                try (Snapshot snapshot = with.has("at") ? snapshot(db, with) : db.snapshot()) {
                    enter(id, snapshot);
                }
            }
            case "run" -> db.run(with.options(), txn -> enter(id, txn));
            case "put" -> {
                if (with.has("ttl_ms")) db.put(with.key("key"), with.key("value"), with.duration("ttl_ms"));
                else db.put(with.key("key"), with.key("value"));
            }
            case "delete" -> db.delete(with.key("key"));
            case "add" -> db.add(with.key("key"), with.amount());
            case "close" -> db.close();
            default -> {
                return switch (call) {
                    case "snapshots" ->
                        db.snapshots().stream()
                                .map(one -> fields(
                                        "name",
                                        one.name(),
                                        "timestamp",
                                        one.timestamp(),
                                        "left_ms",
                                        one.left(),
                                        "lost",
                                        one.lost()))
                                .toList();
                    case "drop_snapshot" -> db.dropSnapshot(with.text("name"));
                    case "extend" -> db.extend(with.text("handle"), with.duration("ttl_ms"));
                    case "available" -> String.valueOf(db.available(with.key("key")));
                    case "find_hold" ->
                        db.findHold(with.key("key"))
                                .map(one -> fields("value", one.value(), "left_ms", one.left(), "handle", one.handle()))
                                .orElse(null);
                    case "held" -> db.held(with.range());
                    case "outcome" -> db.outcome(with.text("token"));
                    case "settle" -> db.settle(with.text("token"));
                    case "watch" -> keep(db.watch(with.range(), with.watchOptions()));
                    case "get" -> db.get(with.key("key"));
                    default -> throw new IllegalArgumentException(call);
                };
            }
        }
        return null;
    }

    private static Snapshot snapshot(Client db, Arguments with) {
        String at = with.text("at");
        if (at.matches("\\d+")) return db.snapshot(Long.parseUnsignedLong(at), with.cluster());
        return at.endsWith("+00:00") ? db.snapshot(OffsetDateTime.parse(at).toInstant()) : db.snapshot(at);
    }

    private static Object onBlock(Block block, String call, Arguments with) throws Exception {
        return switch (call) {
            case "leave" -> {
                var own = Map.of(
                        "application",
                        new IOException("declined"),
                        "unavailable",
                        new LeaseholdException.Unavailable("from the payment"));
                block.ending.complete(
                        with.has("error")
                                ? FAILURES.getOrDefault(with.text("error"), own.get(with.text("error")))
                                : null);
                yield null;
            }
            case "get" -> block.reader.get(with.key("key"));
            case "batch_get" -> block.reader.batchGet(with.keys("keys"));
            case "scan" -> block.reader.scan(with.range());
            case "scan_iter" -> keep(block.reader.scanIter(with.range()));
            case "timestamp" -> ((Snapshot) block.reader).timestamp();
            case "cluster" -> ((Snapshot) block.reader).cluster();
            case "keep" -> {
                ((Snapshot) block.reader)
                        .keep(with.text("name"), with.has("keep_ms") ? with.duration("keep_ms") : Duration.ofDays(1));
                yield null;
            }
            default -> ask(block, (Transaction) block.reader, call, with);
        };
    }

    private static Object ask(Block block, Transaction txn, String call, Arguments with) throws Exception {
        return switch (call) {
            case "lock" ->
                with.has("wait_ms")
                        ? txn.lock(with.keys("keys"), with.duration("wait_ms"))
                        : txn.lock(with.keys("keys"));
            case "lock_if" ->
                with.has("wait_ms")
                        ? txn.lockIf(with.expected(), with.duration("wait_ms"))
                        : txn.lockIf(with.expected());
            case "skip_locked" -> txn.skipLocked(with.expected(), with.number("limit"));
            case "lock_first" ->
                txn.lockFirst(with.groups()).stream().boxed().findAny().orElse(null);
            case "commit" -> txn.commit();
            case "detach" -> {
                Map<Bytes, Bytes> publish = new HashMap<>();
                if (with.has("publish")) with.rows("publish").forEach(row -> publish.put(row.key(), row.value()));
                try {
                    String handle = txn.detach(with.duration("ttl_ms"), publish);
                    block.isEndedByWork = true;
                    yield handle;
                } catch (LeaseholdException.CommitUnknown e) {
                    block.mayBeFound = true;
                    throw e;
                }
            }
            case "start_ts" -> txn.startTs();
            case "token" -> txn.token();
            case "next_handle" -> txn.nextHandle().orElse(null);
            case "lease_lost" -> txn.leaseLost();
            case "await_lease_lost" -> {
                txn.whenLeaseLost().get();
                throw new LeaseholdException.Expired("the lease is lost");
            }
            case "keep_signal" -> keep(new Signal(txn));
            case "stall" -> {
                // Every thread stops, as for the garbage collector.
                String script = "kill -STOP $PPID; sleep " + with.number("for_ms") / 1000.0 + "; kill -CONT $PPID";
                new ProcessBuilder("sh", "-c", script).start().waitFor();
                yield txn.leaseLost();
            }
            case "waited" ->
                txn.waited()
                        .map(one -> fields(
                                "ms",
                                one.length(),
                                "key",
                                one.key(),
                                "holder",
                                one.holder(),
                                "holder_name",
                                one.holderName()))
                        .orElse(null);
            default -> {
                tell(block, txn, call, with);
                yield null;
            }
        };
    }

    private static void tell(Block block, Transaction txn, String call, Arguments with) {
        if ((call.equals("rollback") || call.equals("give_back")) && !with.has("as_watchdog")) {
            block.isEndedByWork = true;
            block.isGivenUpByWork = true;
        }
        switch (call) {
            case "put" -> {
                if (with.has("ttl_ms")) txn.put(with.key("key"), with.key("value"), with.duration("ttl_ms"));
                else txn.put(with.key("key"), with.key("value"));
            }
            case "put_all" -> with.rows("rows").forEach(row -> txn.put(row.key(), row.value()));
            case "delete" -> txn.delete(with.key("key"));
            case "add" -> txn.add(with.key("key"), with.amount());
            case "take" -> txn.take(with.key("key"), with.amount());
            case "unlock" -> txn.unlock(with.keys("keys"));
            case "rollback" -> txn.rollback();
            case "give_back" -> txn.close();
            default -> throw new IllegalArgumentException(call);
        }
    }

    private static Object onWatch(Watch watch, String call, Arguments with) {
        switch (call) {
            case "next" -> {
                Watch.Commit commit = watch.next();
                return fields("commit_ts", commit.timestamp(), "cursor", commit.cursor(), "writes", commit.writes());
            }
            case "cursor" -> {
                return watch.cursor();
            }
            case "acknowledge" -> watch.acknowledge(with.text("cursor"));
            case "close" -> watch.close();
            default -> throw new IllegalArgumentException(call);
        }
        return null;
    }
}
