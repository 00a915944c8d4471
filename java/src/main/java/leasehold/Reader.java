package leasehold;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import leasehold.v1.Get;
import leasehold.v1.Request;
import leasehold.v1.Response;

/** The reads of a transaction or a snapshot. It takes one call at a time, and must be closed. */
public abstract sealed class Reader implements AutoCloseable permits Transaction, Snapshot {
    /** Of the keys in one call of a get or an unlock. */
    private static final int CALL_BYTES = 1 << 20;

    final Session session;
    private final AtomicInteger scans = new AtomicInteger();

    Reader(Session session) {
        this.session = session;
    }

    /** Reads without a lock. Gives {@code null} if there is no such row. */
    public Bytes get(Bytes key) {
        return batchGet(List.of(key)).get(0);
    }

    public Bytes get(String key) {
        return get(Bytes.of(key));
    }

    /** One value for each key, in the order asked. */
    public List<Bytes> batchGet(List<Bytes> keys) {
        return valuesOf(callInParts(
                keys, part -> Request.newBuilder().setGet(Get.newBuilder().addAllKeys(part))));
    }

    /** The rows of a range, in key order. */
    public List<Row> scan(Range keys) {
        return Row.listOf(
                session.call(Request.newBuilder().setScan(keys.scan)).getRows().getRowsList());
    }

    /** Like {@link #scan}, but keeps only a page at a time. Calls may be made between rows, and it shows no later write. */
    public Scan scanIter(Range keys) {
        return new Scan(session, scans.incrementAndGet(), keys);
    }

    /** Unless it has committed or detached, rolls it back, or leaves a resumed hold as it was. It never fails. */
    @Override
    public void close() {
        session.leave();
    }

    final List<Response> callInParts(List<Bytes> keys, Function<List<ByteString>, Request.Builder> callOf) {
        var parts = Link.inParts(keys.stream().map(Checks::key).toList(), CALL_BYTES, ByteString::size);
        return session.alone(() -> {
            List<Response> answers = new ArrayList<>();
            try {
                for (var part : parts) answers.add(session.ask(callOf.apply(part)));
            } catch (LeaseholdException e) {
                // Earlier parts have dropped their writes, or count as read, so that a resumer could write them unseen.
                if (!answers.isEmpty() && (!answers.get(0).hasRows() || session.resumed() != null)) session.fail(e);
                throw e;
            }
            return answers;
        });
    }

    static List<Bytes> valuesOf(List<Response> answers) {
        List<Bytes> values = new ArrayList<>();
        for (Response answer : answers)
            for (Row row : Row.listOf(answer.getRows().getRowsList())) values.add(row.value());
        return Collections.unmodifiableList(values);
    }
}
