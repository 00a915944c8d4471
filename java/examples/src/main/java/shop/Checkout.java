package shop;

import java.util.UUID;
import leasehold.Bytes;
import leasehold.Client;
import leasehold.Expect;
import leasehold.LeaseholdException;
import leasehold.Options;

/** A checkout that can be repeated safely: the order's number makes it idempotent. */
public final class Checkout {
    private static final String SOLD_OUT = "sold out";

    private Checkout() {}

    /** Stands in for a payment provider, which charges once for each key however often it is called. */
    static void chargeCard(String idempotencyKey) {}

    /** Likewise gives back what was charged under that key, if anything was, and takes no more under it. */
    static void refundCard(String idempotencyKey) {}

    /** After a failure the card may have been charged, so submit the same order again. */
    static String checkout(Client db, String order, String buyer, String seat) {
        String result = db.call(txn -> {
            Bytes earlier = txn.lock("order/" + order).get(0);
            if (earlier != null) return earlier.toString().equals(SOLD_OUT) ? SOLD_OUT : "already done";
            try {
                txn.lockIf(Expect.absent(seat));
            } catch (LeaseholdException.Unexpected e) {
                // An order that is refunded must never get a seat, even if this one comes free.
                txn.put("order/" + order, SOLD_OUT);
                return SOLD_OUT;
            }
            if (txn.leaseLost()) throw new LeaseholdException.Expired("the seat may be gone, so charge nothing");
            chargeCard(order);
            txn.put(seat, buyer);
            txn.put("order/" + order, seat);
            return "bought";
        });
        // An earlier attempt may have charged the card, and then lost its lease.
        if (result.equals(SOLD_OUT)) refundCard(order);
        return result;
    }

    public static void main(String[] args) {
        try (Client db =
                Client.builder().defaults(Options.of().name("checkout example")).build()) {
            String seat = "seat/{show-" + UUID.randomUUID() + "}/A-17";
            String order = UUID.randomUUID().toString();
            System.out.println("ann: " + checkout(db, order, "ann", seat));
            System.out.println("ann: " + checkout(db, order, "ann", seat));
            System.out.println("bob: " + checkout(db, UUID.randomUUID().toString(), "bob", seat));
        }
    }
}
