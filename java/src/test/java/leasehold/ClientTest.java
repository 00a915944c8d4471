package leasehold;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import leasehold.LeaseholdException.Cancelled;
import leasehold.LeaseholdException.CommitUnknown;
import leasehold.LeaseholdException.Invalid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What only Java can get wrong. The conformance suite has the rest. It needs a gateway: see java/check. */
@Timeout(120)
class ClientTest {
    private final Client db = Client.builder()
            .gateways(Objects.requireNonNull(System.getenv("LEASEHOLD_GATEWAY"), "set LEASEHOLD_GATEWAY"))
            .timeout(Duration.ofMinutes(1))
            .defaults(Options.of().lease(Duration.ofMinutes(10)))
            .build();
    private final String key = UUID.randomUUID().toString();

    @AfterEach
    void closeTheClient() {
        db.close();
    }

    private static void sell(Transaction txn, String seat) {
        txn.lock(seat);
        txn.put(seat, "ann");
    }

    private void assertFreeAndUnsold() {
        db.run(txn -> txn.lockIf(Expect.absent(key)));
    }

    /** Where the JVM has them. java/check uses one that does too, with two carriers. */
    private static ExecutorService virtualThreads() throws ReflectiveOperationException {
        if (Runtime.version().feature() < 21) return Executors.newCachedThreadPool();
        return (ExecutorService)
                Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    }

    @Test
    void closingWithoutACommitRollsBackEvenOnAnInterruptedThread() {
        try (Transaction txn = db.begin()) {
            sell(txn, key);
            Thread.currentThread().interrupt();
        }
        assertTrue(Thread.interrupted());
        try (Transaction rival = db.begin()) {
            assertNull(rival.lock(List.of(Bytes.of(key))).get(0));
        }
    }

    @Test
    void anInterruptBeforeTheCommitStopsItAndStaysSet() {
        assertThrows(
                Cancelled.class,
                () -> db.run(txn -> {
                    sell(txn, key);
                    Thread.currentThread().interrupt();
                }));
        assertTrue(Thread.interrupted());
        assertFreeAndUnsold();
    }

    @Test
    void cancelledMeansThatNothingCommitted() throws Exception {
        // The interrupt closes in on the time that a commit takes, from both sides.
        long afterNanos = 1_000_000;
        for (int number = 0; number < 150; number++) {
            String seat = key + number;
            var buying = new FutureTask<>(() -> {
                try {
                    db.run(txn -> sell(txn, seat));
                    return true;
                } catch (Cancelled e) {
                    return false;
                } catch (CommitUnknown e) {
                    Thread.interrupted();
                    return db.settle(e.token()) == Client.Outcome.COMMITTED;
                }
            });
            Thread buyer = new Thread(buying);
            buyer.start();
            LockSupport.parkNanos(afterNanos);
            buyer.interrupt();
            assertEquals(buying.get(), db.call(txn -> txn.lock(seat).get(0) != null));
            afterNanos = buying.get() ? afterNanos * 3 / 4 : afterNanos * 3 / 2;
        }
    }

    @Test
    void theWorksCheckedExceptionOrErrorPassesThroughAndFreesTheLocks() {
        var declined = new IOException("declined");
        assertSame(
                declined,
                assertThrows(
                        IOException.class,
                        () -> db.run(txn -> {
                            sell(txn, key);
                            throw declined;
                        })));
        assertThrows(
                StackOverflowError.class,
                () -> db.run(txn -> {
                    sell(txn, key);
                    throw new StackOverflowError();
                }));
        assertFreeAndUnsold();
    }

    @Test
    void halfASurrogatePairIsRefusedRatherThanStoredAsAQuestionMark() {
        assertThrows(Invalid.class, () -> db.put(key + "\ud83c", "ann"));
        db.put(key + "🎫", "🎫");
        assertEquals(4, db.get(key + "🎫").size());
    }

    @Test
    void aScanThatIsClosedReadsNoMoreRows() {
        db.run(txn -> {
            for (int row = 1000; row < 2100; row++) txn.put(key + "/" + row, "1");
        });
        try (Transaction txn = db.begin()) {
            try (Scan rows = txn.scanIter(Range.prefix(key))) {
                assertEquals(key + "/1000", rows.next().key().toString());
            }
            // A scan that was still open would have this row read, and the lock conflict.
            db.put(key + "/2099", "5");
            txn.add(Bytes.of(key + "/2099"), 1);
            txn.lock(key + "/2099");
            txn.commit();
        }
        assertEquals(Bytes.of("6"), db.get(key + "/2099"));
    }

    @Test
    void closingWaitsForACommitThatAnotherThreadHasSent() throws Exception {
        Transaction txn = db.begin();
        var committing = new FutureTask<>(txn::commit);
        var closing = new FutureTask<>(txn::close, true);
        try (Transaction holder = db.begin()) {
            holder.lock(key);
            sell(txn, key + "mine");
            txn.put(key, "ann");
            new Thread(committing).start();
            while (!txn.leaseLost()) Thread.sleep(1);
            new Thread(closing).start();
            assertThrows(TimeoutException.class, () -> closing.get(300, TimeUnit.MILLISECONDS));
        }
        assertTrue(closing.get() && committing.get() != 0);
    }

    @Test
    void aCommitIsNoLostLease() {
        try (Transaction txn = db.begin()) {
            sell(txn, key);
            var lost = txn.whenLeaseLost();
            txn.commit();
            assertThrows(CancellationException.class, lost::join);
        }
    }

    @Test
    void aWatchOutlivesAnInterruptAndEndsWhenClosed() throws Exception {
        Watch watch = db.watch(Range.prefix(key));
        Thread.currentThread().interrupt();
        assertThrows(Cancelled.class, watch::next);
        assertTrue(Thread.interrupted());
        db.put(key, "ann");
        assertEquals(
                List.of(new Row(Bytes.of(key), Bytes.of("ann"))), watch.next().writes());
        var waiting = new FutureTask<>(watch::next);
        new Thread(waiting).start();
        watch.close();
        assertNull(waiting.get());
    }

    @Test
    void threadsThatWaitForALockLeaveTheirCarriersToItsHolder() throws Exception {
        ExecutorService threads = virtualThreads();
        List<Future<?>> buyers = new ArrayList<>();
        for (int buyer = 0; buyer < 100; buyer++) {
            buyers.add(threads.submit(() -> db.run(txn -> {
                txn.lock(key);
                txn.add(Bytes.of(key), 1);
            })));
        }
        for (Future<?> buyer : buyers) buyer.get();
        threads.shutdown();
        assertEquals(Bytes.of("100"), db.get(key));
    }

    @Test
    void aLeaseIsRenewedWhileEveryCarrierIsBusy() throws Exception {
        ExecutorService threads = virtualThreads();
        var locked = new CountDownLatch(2);
        List<Future<Boolean>> holders = new ArrayList<>();
        for (String seat : List.of(key + "a", key + "b")) {
            holders.add(threads.submit(() -> {
                try (Transaction txn = db.begin(Options.of().lease(Duration.ofSeconds(3)))) {
                    sell(txn, seat);
                    locked.countDown();
                    locked.await();
                    for (long began = System.nanoTime(); System.nanoTime() - began < 5e9; ) Thread.onSpinWait();
                    return txn.commit() == 0;
                }
            }));
        }
        for (var holder : holders) assertFalse(holder.get());
        threads.shutdown();
    }

    @Test
    void tcpIsToldToResendSoonAndNotToGiveUp() {
        var socket = (EpollSocketChannel) Sockets.open();
        assertEquals(Connection.MAX_LEASE_MS, socket.config().getTcpUserTimeout());
        String[] kernel = System.getProperty("os.version").split("\\D", -1);
        boolean canCap = Integer.parseInt(kernel[0]) * 1000 + Integer.parseInt(kernel[1]) >= 6015;
        if (canCap) assertEquals(1000, socket.config().getOption(Sockets.RTO_MAX_MS));
        socket.unsafe().closeForcibly();
    }
}
