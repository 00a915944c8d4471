package leasehold;

import com.google.protobuf.ByteString;
import java.time.Duration;
import leasehold.LeaseholdException.Invalid;

/** Checks what the application passes in. The gateway ends a transaction for a bad write, so none must get there. */
final class Checks {
    private static final Duration LONGEST = Duration.ofDays(100_000);

    private Checks() {}

    static ByteString key(Bytes key) {
        if (key.size() == 0) throw new Invalid("a key cannot be empty");
        return atMost("a key", key, 4 << 10);
    }

    static ByteString value(String what, Bytes value) {
        return atMost(what, value, 1 << 20);
    }

    /** Java would turn half of a surrogate pair into a question mark, and so two keys into one. */
    static String text(String what, String text) {
        if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw new Invalid(what + " has half of a surrogate pair, which UTF-8 cannot store");
        }
        return text;
    }

    static int count(String what, int count, int least) {
        if (count < least) throw new Invalid(what + " cannot be " + count);
        return count;
    }

    /** Rounds up, so that a short time does not become zero, which often means a default. */
    static long millis(String what, Duration length, int least) {
        if (!length.isNegative()) {
            long ms = (length.compareTo(LONGEST) > 0 ? LONGEST : length)
                    .plusNanos(999_999)
                    .toMillis();
            if (ms >= least) return ms;
        }
        throw new Invalid(what + " cannot be " + length);
    }

    /** For the protocol's unsigned fields of 32 bits. */
    static int millis32(String what, Duration length, int least) {
        return (int) Math.min(millis(what, length, least), 0xffff_ffffL);
    }

    private static ByteString atMost(String what, Bytes bytes, int limit) {
        if (bytes.size() > limit)
            throw new Invalid(what + " has " + bytes.size() + " bytes, and the limit is " + limit);
        return bytes.raw;
    }
}
