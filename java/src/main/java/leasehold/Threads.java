package leasehold;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * The daemon threads that all clients share.
 *
 * <p>Invariant: the event loops run none of the application's code, and wait for no lock of this package that its
 * threads take. So leases are renewed however busy its pools and its virtual threads' carriers are.
 */
final class Threads {
    static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
            Math.min(Runtime.getRuntime().availableProcessors(), 8),
            daemons("leasehold-io"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    static final ExecutorService BACKGROUND = Executors.newCachedThreadPool(daemons("leasehold-background"));
    private static final ScheduledExecutorService TIMER =
            Executors.newSingleThreadScheduledExecutor(daemons("leasehold-timer"));

    private Threads() {}

    /** The task must not block. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void after(long ms, Runnable task) {
        TIMER.schedule(task, ms, TimeUnit.MILLISECONDS);
    }

    /** The task may block. */
    static void inBackgroundAfter(long ms, Runnable task) {
        after(ms, () -> BACKGROUND.execute(task));
    }

    private static ThreadFactory daemons(String name) {
        return new DefaultThreadFactory(name, true);
    }
}
