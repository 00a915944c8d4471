package leasehold;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelException;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.unix.IntegerUnixChannelOption;

/** TCP's settings. They need Netty's native library. Without them, only detours keep a lease through a long cut. */
final class Sockets {
    static final IntegerUnixChannelOption RTO_MAX_MS = new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);
    /** Linux takes no lower cap. */
    private static final int BACKOFF_CAP_MS = 1000;
    /** While the route is gone or the peer's window is closed, Linux gives up after 15 unanswered probes. */
    private static final int FIRST_PROBES = 6;

    private static final int LAST_PROBES = 8;
    /** What waits in the kernel is ahead of every echo. Until then the streams take turns. */
    private static final int UNSENT_BYTES = 64 << 10;

    private Sockets() {}

    /** TCP resends soon after a cut, and does not give up on a lease that is still good. */
    static Channel open() {
        if (!Epoll.isAvailable()) return new NioSocketChannel();
        var socket = new EpollSocketChannel();
        try {
            socket.config()
                    .setTcpNotSentLowAt(UNSENT_BYTES)
                    .setTcpUserTimeout(Connection.MAX_LEASE_MS)
                    .setOption(RTO_MAX_MS, BACKOFF_CAP_MS);
        } catch (ChannelException e) {
            // Linux before 6.15 refuses the cap.
        }
        return socket;
    }

    /** Spreads the last probes over a lease, while the first have gone unanswered. Only on the socket's event loop. */
    static void outlastCut(Channel socket, int leaseMs) {
        if (!(socket instanceof EpollSocketChannel own) || !own.isActive()) return;
        try {
            int spreadMs = own.tcpInfo().probes() >= FIRST_PROBES ? leaseMs / LAST_PROBES : 0;
            own.config().setOption(RTO_MAX_MS, Math.max(spreadMs, BACKOFF_CAP_MS));
        } catch (ChannelException e) {
            // Linux before 6.15 refuses the cap.
        }
    }
}
