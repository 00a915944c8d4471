package leasehold;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import leasehold.v1.GatewayGrpc;
import leasehold.v1.GroupEcho;
import leasehold.v1.GroupPing;

/**
 * A client's open streams. It renews the leases whose own echoes are held up, behind large messages or on a connection that
 * a cut has left stuck. A detour is a new connection whose KeepAlive streams name those members.
 *
 * <p>Invariant: an echo names only the streams that are open as it leaves.
 */
final class Members {
    private static final long BETWEEN_LOOKS_MS = 250;
    /** How long a detour lasts while no member relies on it. */
    private static final long DETOUR_PATIENCE_MS = 3000;
    /** A proxy may send each stream to another gateway. */
    private static final int DETOUR_STREAMS = 4;

    final long group = new SecureRandom().nextLong();
    private final Map<Long, Stream> all = new ConcurrentHashMap<>();
    private final AtomicLong numbers = new AtomicLong();
    private final AtomicBoolean isLooking = new AtomicBoolean();

    long nextNumber() {
        return numbers.incrementAndGet();
    }

    void add(Stream member) {
        all.put(member.number, member);
        lookSoon();
    }

    void remove(Stream member) {
        all.remove(member.number);
    }

    private void lookSoon() {
        // The first dial of a process may take long, and the timer must not.
        if (!isLooking.get() && !isLooking.getAndSet(true)) Threads.inBackgroundAfter(BETWEEN_LOOKS_MS, this::look);
    }

    private void look() {
        isLooking.set(false);
        if (!all.isEmpty()) lookSoon();
        Map<Connection, Integer> longest = new HashMap<>();
        Map<InetSocketAddress, Endpoint> unhelped = new HashMap<>();
        for (Stream member : all.values()) {
            longest.merge(member.at, member.leaseMs(), Math::max);
            // Its name may have other gateways too.
            if (member.isStuck() && !member.hasKeeper()) unhelped.put(member.at.peer(), member.at.endpoint);
        }
        longest.forEach(Connection::outlastCut);
        unhelped.forEach((peer, to) -> new Detour(new Connection(to, peer)).begin());
    }

    private final class Detour {
        private final Connection at;
        private volatile Moment end = Moment.now().plus(DETOUR_PATIENCE_MS);

        Detour(Connection at) {
            this.at = at;
        }

        void begin() {
            for (int streams = 0; streams < DETOUR_STREAMS; streams++) at.loop.execute(new KeepAlive()::open);
            closeWhenDue();
        }

        private void closeWhenDue() {
            long leftMs = end.leftMs();
            if (leftMs > 0) Threads.after(leftMs, this::closeWhenDue);
            else at.loop.execute(at::close);
        }

        /** It is on the detour's event loop. */
        private final class KeepAlive extends ClientCall.Listener<GroupPing> {
            private final ClientCall<GroupEcho, GroupPing> call = at.newCall(GatewayGrpc.getKeepAliveMethod());
            private final Departures sent = new Departures();
            private boolean hasBegun;

            void open() {
                call.start(this, new Metadata());
                call.request(Integer.MAX_VALUE);
            }

            @Override
            public void onReady() {
                if (!hasBegun) send(GroupEcho.newBuilder().setGroup(group));
                hasBegun = true;
            }

            @Override
            public void onMessage(GroupPing ping) {
                send(GroupEcho.newBuilder().setPong(ping.getNumber()));
                ping.getLeasesMap().forEach((number, lease) -> {
                    Stream member = all.get(number);
                    if (member != null && member.takeFromDetour(lease, sent))
                        end = Moment.now().plus(DETOUR_PATIENCE_MS);
                });
            }

            private void send(GroupEcho.Builder echo) {
                for (Stream member : all.values()) if (member.isStuck()) echo.addElsewhere(member.number);
                sent.add();
                call.sendMessage(echo.build());
            }
        }
    }
}
