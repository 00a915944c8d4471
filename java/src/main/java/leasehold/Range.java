package leasehold;

import java.util.Arrays;
import leasehold.v1.Scan;

/** A range of keys. Each method gives a narrower copy. */
public final class Range {
    final Scan scan;

    private Range(Scan.Builder scan) {
        this.scan = scan.build();
    }

    public static Range all() {
        return new Range(Scan.newBuilder());
    }

    /** The keys that begin so. */
    public static Range prefix(Bytes prefix) {
        byte[] end = prefix.toByteArray();
        int last = end.length - 1;
        while (last >= 0 && end[last] == (byte) 0xff) last--;
        if (last < 0) return all().from(prefix);
        end[last]++;
        return all().from(prefix).before(Bytes.of(Arrays.copyOf(end, last + 1)));
    }

    public static Range prefix(String prefix) {
        return prefix(Bytes.of(prefix));
    }

    /** Leaves out the keys before {@code start}. */
    public Range from(Bytes start) {
        if (start.compareTo(new Bytes(scan.getStart())) <= 0) return this;
        return new Range(scan.toBuilder().setStart(Checks.value("a range's start", start)));
    }

    /** Leaves out {@code end} and the keys after it. */
    public Range before(Bytes end) {
        if (scan.hasEnd() && end.compareTo(new Bytes(scan.getEnd())) >= 0) return this;
        return new Range(scan.toBuilder().setEnd(Checks.value("a range's end", end)));
    }

    /** Takes only the first so many rows. */
    public Range limit(int rows) {
        return new Range(scan.toBuilder().setLimit(Checks.count("a limit", rows, 0)));
    }

    /** Begins at the highest key, so a limit takes the last rows. */
    public Range reverse() {
        return new Range(scan.toBuilder().setReverse(true));
    }
}
