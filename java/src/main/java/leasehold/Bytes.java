package leasehold;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;

/** A key or a value. It never changes, and sorts as the store's keys do. */
public final class Bytes implements Comparable<Bytes> {
    final ByteString raw;

    Bytes(ByteString raw) {
        this.raw = raw;
    }

    /** Text, as UTF-8. */
    public static Bytes of(String text) {
        return new Bytes(ByteString.copyFromUtf8(Checks.text("a key or value", text)));
    }

    /** A copy, so the array may be reused at once. */
    public static Bytes of(byte[] bytes) {
        return new Bytes(ByteString.copyFrom(bytes));
    }

    public byte[] toByteArray() {
        return raw.toByteArray();
    }

    public int size() {
        return raw.size();
    }

    /** Decodes it as UTF-8. */
    @Override
    public String toString() {
        return raw.toString(StandardCharsets.UTF_8);
    }

    @Override
    public int compareTo(Bytes other) {
        return ByteString.unsignedLexicographicalComparator().compare(raw, other.raw);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Bytes bytes && raw.equals(bytes.raw);
    }

    @Override
    public int hashCode() {
        return raw.hashCode();
    }
}
