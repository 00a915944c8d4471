package leasehold.conformance;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import leasehold.Bytes;
import leasehold.Expect;
import leasehold.Options;
import leasehold.Range;
import leasehold.Row;
import leasehold.WatchOptions;

/** Those of one of the suite's requests. */
record Arguments(JsonObject all) {
    private static final Queue<byte[]> BUFFERS = new ConcurrentLinkedQueue<>();

    static void reuseBuffers() {
        for (byte[] buffer = BUFFERS.poll(); buffer != null; buffer = BUFFERS.poll()) Arrays.fill(buffer, (byte) '?');
    }

    boolean has(String name) {
        return all.has(name) && !all.get(name).isJsonNull();
    }

    boolean is(String name) {
        return has(name) && all.get(name).getAsBoolean();
    }

    String text(String name) {
        return all.get(name).getAsString();
    }

    int number(String name) {
        return all.get(name).getAsInt();
    }

    long amount() {
        return Long.parseLong(text("amount"));
    }

    Duration duration(String name) {
        return Duration.ofMillis(all.get(name).getAsLong());
    }

    Bytes key(String name) {
        byte[] buffer = text(name).getBytes(StandardCharsets.ISO_8859_1);
        BUFFERS.add(buffer);
        return Bytes.of(buffer);
    }

    List<Bytes> keys(String name) {
        return each(all.get(name), Arguments::bytes);
    }

    List<Row> rows(String name) {
        return each(
                all.get(name),
                row -> new Row(
                        bytes(row.getAsJsonArray().get(0)),
                        bytes(row.getAsJsonArray().get(1))));
    }

    List<Expect> expected() {
        return each(all.get("expected"), Arguments::expect);
    }

    List<List<Expect>> groups() {
        return each(all.get("groups"), group -> each(group, Arguments::expect));
    }

    Range range() {
        Range range = has("prefix") ? Range.prefix(key("prefix")) : Range.all();
        if (has("start")) range = range.from(key("start"));
        if (has("end")) range = range.before(key("end"));
        if (has("limit")) range = range.limit(number("limit"));
        return is("reverse") ? range.reverse() : range;
    }

    Options options() {
        Options options = Options.of();
        if (has("name")) options = options.name(text("name"));
        if (has("lease_ms")) options = options.lease(duration("lease_ms"));
        if (has("lock_wait_ms")) options = options.lockWait(duration("lock_wait_ms"));
        if (has("max_hold_ms")) options = options.maxHold(duration("max_hold_ms"));
        if (has("traceparent")) options = options.traceparent(text("traceparent"));
        if (has("attempts")) options = options.attempts(number("attempts"));
        if (is("pinned")) options = options.pinned();
        return is("serializable") ? options.serializable() : options;
    }

    String cluster() {
        return has("cluster") ? text("cluster") : "";
    }

    WatchOptions watchOptions() {
        WatchOptions options = WatchOptions.of();
        if (has("since"))
            options = text("since").matches("\\d+")
                    ? options.after(Long.parseLong(text("since")), cluster())
                    : options.since(text("since"));
        if (has("name")) options = options.name(text("name"));
        if (has("keep_ms")) options = options.keep(duration("keep_ms"));
        if (has("parts")) options = options.part(number("part"), number("parts"));
        return is("manual_ack") ? options.manualAck() : options;
    }

    private static Expect expect(JsonElement given) {
        JsonArray pair = given.getAsJsonArray();
        if (pair.get(1).getAsJsonPrimitive().isString()) return Expect.value(bytes(pair.get(0)), bytes(pair.get(1)));
        return pair.get(1).getAsBoolean() ? Expect.any(bytes(pair.get(0))) : Expect.absent(bytes(pair.get(0)));
    }

    private static Bytes bytes(JsonElement latin1) {
        return Bytes.of(latin1.getAsString().getBytes(StandardCharsets.ISO_8859_1));
    }

    private static <T> List<T> each(JsonElement list, Function<JsonElement, T> convert) {
        return list.getAsJsonArray().asList().stream().map(convert).toList();
    }
}
