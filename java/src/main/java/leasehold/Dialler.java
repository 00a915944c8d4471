package leasehold;

import io.grpc.ConnectivityState;
import io.grpc.ConnectivityStateInfo;
import io.grpc.EquivalentAddressGroup;
import io.grpc.LoadBalancer;
import io.grpc.LoadBalancerProvider;
import io.grpc.LoadBalancerRegistry;
import io.grpc.ManagedChannelBuilder;
import io.grpc.NameResolver;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Connects a channel once. It takes a name's addresses in random order, so that clients spread over them, and waits long
 * for none.
 *
 * <p>gRPC's own would give a dead address 30 s, and is found through service files, which packing into one jar loses.
 *
 * <p>Invariant: its state is used only in the channel's synchronization context.
 */
final class Dialler extends LoadBalancer {
    private static final String POLICY = "leasehold_dialler";
    /** How long an address has before the next is dialled too. */
    private static final long STAGGER_MS = 250;

    private static final NameResolver.Args.Key<Consumer<InetSocketAddress>> ON_READY =
            NameResolver.Args.Key.create("onReady");

    static {
        LoadBalancerRegistry.getDefaultRegistry().register(new LoadBalancerProvider() {
            @Override
            public boolean isAvailable() {
                return true;
            }

            @Override
            public int getPriority() {
                return 5;
            }

            @Override
            public String getPolicyName() {
                return POLICY;
            }

            @Override
            public LoadBalancer newLoadBalancer(Helper helper) {
                return new Dialler(helper);
            }
        });
    }

    private final Helper helper;
    private final ArrayDeque<InetSocketAddress> untried = new ArrayDeque<>();
    /** Those that are being dialled, and then the one that works. */
    private final List<Subchannel> tries = new ArrayList<>();

    private boolean hasBegun;
    private boolean isShutDown;

    private Dialler(Helper helper) {
        this.helper = helper;
    }

    /** For the builder of a channel to one socket address, which may be unresolved. It tells of the address that works. */
    static void use(ManagedChannelBuilder<?> builder, Consumer<InetSocketAddress> onReady) {
        builder.defaultServiceConfig(Map.of("loadBalancingConfig", List.of(Map.of(POLICY, Map.of()))))
                .setNameResolverArg(ON_READY, onReady);
    }

    @Override
    public Status acceptResolvedAddresses(ResolvedAddresses given) {
        if (hasBegun) return Status.OK;
        hasBegun = true;
        report(ConnectivityState.CONNECTING, PickResult.withNoResult());
        var to = (InetSocketAddress) given.getAddresses().get(0).getAddresses().get(0);
        Threads.BACKGROUND.execute(() -> resolve(to));
        return Status.OK;
    }

    private void resolve(InetSocketAddress to) {
        try {
            List<InetAddress> hosts = Arrays.asList(
                    to.isUnresolved()
                            ? InetAddress.getAllByName(to.getHostString())
                            : new InetAddress[] {to.getAddress()});
            Collections.shuffle(hosts);
            inContext(() -> {
                hosts.forEach(host -> untried.add(new InetSocketAddress(host, to.getPort())));
                dialNext();
            });
        } catch (UnknownHostException e) {
            inContext(() -> handleNameResolutionError(Status.UNAVAILABLE
                    .withDescription("its name does not resolve")
                    .withCause(e)));
        }
    }

    private void dialNext() {
        InetSocketAddress address = untried.poll();
        if (address == null) return;
        Subchannel one = helper.createSubchannel(CreateSubchannelArgs.newBuilder()
                .setAddresses(new EquivalentAddressGroup(address))
                .build());
        tries.add(one);
        one.start(news -> follow(one, address, news));
        one.requestConnection();
        if (!untried.isEmpty()) Threads.after(STAGGER_MS, () -> inContext(this::dialNext));
    }

    private void follow(Subchannel one, InetSocketAddress address, ConnectivityStateInfo news) {
        if (news.getState() == ConnectivityState.CONNECTING || !tries.remove(one)) return;
        if (news.getState() == ConnectivityState.READY) {
            giveUp();
            tries.add(one);
            helper.getNameResolverArgs().getArg(ON_READY).accept(address);
            report(ConnectivityState.READY, PickResult.withSubchannel(one));
            return;
        }
        one.shutdown();
        dialNext();
        if (!tries.isEmpty()) return;
        Status why = news.getStatus();
        handleNameResolutionError(why.isOk() ? Status.UNAVAILABLE.withDescription("the connection has ended") : why);
    }

    @Override
    public void handleNameResolutionError(Status why) {
        report(ConnectivityState.TRANSIENT_FAILURE, PickResult.withError(why));
    }

    @Override
    public void shutdown() {
        isShutDown = true;
        giveUp();
    }

    private void giveUp() {
        untried.clear();
        tries.forEach(Subchannel::shutdown);
        tries.clear();
    }

    private void report(ConnectivityState state, PickResult result) {
        helper.updateBalancingState(state, new FixedResultPicker(result));
    }

    private void inContext(Runnable task) {
        helper.getSynchronizationContext().execute(() -> {
            if (!isShutDown) task.run();
        });
    }
}
