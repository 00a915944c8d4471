package shop;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import leasehold.Bytes;
import leasehold.Client;
import leasehold.Range;
import leasehold.Scan;
import leasehold.Snapshot;

/**
 * Measures checkouts a second from one process: {@code Rate BUYERS SECONDS HOLD_MS}. From Java 21 it uses virtual threads.
 *
 * <p>Each locks 1-4 adjacent seats and an account, holds them, writes them and a 300-byte order, and commits. Accounts
 * count their orders, and the sum is checked afterwards. The latency leaves out the hold, and the figures a warm-up of the same length.
 */
public final class Rate {
    private Rate() {}

    static void checkout(Client db, String run, int holdMs) throws InterruptedException {
        var random = ThreadLocalRandom.current();
        List<Bytes> keys = new ArrayList<>(List.of(Bytes.of("account/" + run + "/" + random.nextInt(1_000_000))));
        String show = "seat/{" + run + "-" + random.nextInt(10_000) + "}/";
        for (int seat = random.nextInt(100_000), last = seat + random.nextInt(4); seat <= last; seat++)
            keys.add(Bytes.of(show + seat));
        String order = "order/" + Long.toHexString(random.nextLong());
        db.run(txn -> {
            Bytes orders = txn.lock(keys).get(0);
            if (holdMs > 0) Thread.sleep(holdMs);
            txn.put(
                    keys.get(0),
                    Bytes.of(String.valueOf(orders == null ? 1 : Integer.parseInt(orders.toString()) + 1)));
            txn.put(order, order + " ".repeat(300 - order.length()));
            for (Bytes seat : keys.subList(1, keys.size())) txn.put(seat, Bytes.of(order));
        });
    }

    static String measure(Client db, ExecutorService threads, int buyers, double seconds, int holdMs) throws Exception {
        String run = UUID.randomUUID().toString().substring(0, 8);
        long start = System.nanoTime();
        Callable<List<Double>> buyer = () -> {
            List<Double> own = new ArrayList<>();
            Thread.sleep(ThreadLocalRandom.current().nextInt(holdMs + 1));
            do {
                long began = System.nanoTime();
                checkout(db, run, holdMs);
                own.add((System.nanoTime() - began) / 1e6 - holdMs);
            } while (System.nanoTime() - start < seconds * 1e9);
            return own;
        };
        List<Double> latencies = new ArrayList<>();
        for (var done : threads.invokeAll(Collections.nCopies(buyers, buyer))) latencies.addAll(done.get());
        double elapsed = (System.nanoTime() - start) / 1e9 - holdMs / 1e3;

        int sold = 0;
        try (Snapshot now = db.snapshot();
                Scan accounts = now.scanIter(Range.prefix("account/" + run + "/"))) {
            while (accounts.hasNext())
                sold += Integer.parseInt(accounts.next().value().toString());
        }
        if (sold != latencies.size())
            throw new AssertionError(latencies.size() + " checkouts made " + sold + " orders");
        Collections.sort(latencies);
        return String.format(
                "%d checkouts, %.0f a second, p99 %.1f ms", sold, sold / elapsed, latencies.get((int) (sold * 0.99)));
    }

    public static void main(String[] args) throws Exception {
        ExecutorService threads = Runtime.version().feature() < 21
                ? Executors.newCachedThreadPool()
                : (ExecutorService) Executors.class
                        .getMethod("newVirtualThreadPerTaskExecutor")
                        .invoke(null);
        try (Client db = Client.builder().build()) {
            for (String round : List.of("warm-up: ", "")) {
                System.out.println(round
                        + measure(
                                db,
                                threads,
                                Integer.parseInt(args[0]),
                                Double.parseDouble(args[1]),
                                Integer.parseInt(args[2])));
            }
        } finally {
            threads.shutdownNow();
        }
    }
}
