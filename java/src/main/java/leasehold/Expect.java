package leasehold;

import leasehold.v1.Empty;
import leasehold.v1.LockKey;

/** A key to lock, with what its row must hold. */
public final class Expect {
    final LockKey wanted;

    private Expect(Bytes key, LockKey.Builder wanted) {
        this.wanted = wanted.setKey(Checks.key(key)).build();
    }

    /** Accepts whatever the row holds. */
    public static Expect any(Bytes key) {
        return new Expect(key, LockKey.newBuilder());
    }

    /** Expects that there is no such row. */
    public static Expect absent(Bytes key) {
        return new Expect(key, LockKey.newBuilder().setAbsent(Empty.getDefaultInstance()));
    }

    public static Expect absent(String key) {
        return absent(Bytes.of(key));
    }

    /** Expects this value. As from a read, {@code null} stands for an absent row. */
    public static Expect value(Bytes key, Bytes value) {
        if (value == null) return absent(key);
        return new Expect(key, LockKey.newBuilder().setEquals(Checks.value("an expected value", value)));
    }
}
