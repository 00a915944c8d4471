package leasehold;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Scenes that each need a JVM with settings of its own. */
@Timeout(240)
class OwnJvmTest {
    private static final String GATEWAY = System.getenv("LEASEHOLD_GATEWAY");
    private static final String WELL = "all is well";

    @Test
    void callsOnTheCommonPoolDoNotRunInsideEachOther() throws Exception {
        goesWell("pool", "-Djava.util.concurrent.ForkJoinPool.common.parallelism=2");
    }

    @Test
    void aProgramInOneJarConnects() throws Exception {
        goesWell("jar", "-Dunused");
    }

    @Test
    void aDeadAddressOfANameIsPassedOver(@TempDir Path folder) throws Exception {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 gateways\n127.0.0.2 gateways\n");
        goesWell("name", "-Djdk.net.hosts.file=" + hosts);
    }

    private static void goesWell(String scene, String flag) throws Exception {
        String java = System.getProperty("java.home") + "/bin/java";
        String classes = System.getProperty("java.class.path");
        Process run = new ProcessBuilder(
                        java, "-XX:TieredStopAtLevel=1", flag, "-cp", classes, OwnJvmTest.class.getName(), scene)
                .redirectErrorStream(true)
                .start();
        String said = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(WELL, said.lines().reduce("", (earlier, line) -> line), said);
    }

    public static void main(String[] scene) throws Exception {
        System.out.println(
                switch (scene[0]) {
                    case "pool" -> onTheCommonPool();
                    case "jar" -> inOneJar();
                    default -> besideADeadAddress();
                });
        Runtime.getRuntime().halt(0);
    }

    private static Client open(String gateways, int timeoutSeconds) {
        return Client.builder()
                .gateways(gateways)
                .timeout(Duration.ofSeconds(timeoutSeconds))
                .defaults(Options.of().lease(Duration.ofMinutes(10)))
                .build();
    }

    /** An inner checkout would wait for the locks of an outer one, which cannot go on. */
    private static String onTheCommonPool() {
        Client db = open(GATEWAY, 60);
        var deepest = new AtomicInteger();
        var depth = ThreadLocal.withInitial(AtomicInteger::new);
        Runnable checkout = () -> {
            deepest.accumulateAndGet(depth.get().incrementAndGet(), Math::max);
            db.run(txn -> txn.get("price"));
            depth.get().decrementAndGet();
        };
        CompletableFuture.supplyAsync(() -> IntStream.range(0, 40))
                .thenComposeAsync(
                        orders -> CompletableFuture.allOf(orders.mapToObj(order -> CompletableFuture.runAsync(checkout))
                                .toArray(CompletableFuture<?>[]::new)))
                .join();
        return deepest.get() == 1 ? WELL : "they nest";
    }

    /** One jar has one file of each name, so in some order of the dependencies grpc-core's are lost. */
    private static String inOneJar() throws Exception {
        List<URL> jars = new ArrayList<>();
        for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1))
            jars.add(new File(path).toURI().toURL());
        var merged = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
            @Override
            public Enumeration<URL> findResources(String name) throws IOException {
                var all = Collections.list(super.findResources(name));
                if (all.size() > 1) all.removeIf(one -> one.getPath().contains("grpc-core"));
                return Collections.enumeration(all);
            }
        };
        var read = merged.loadClass(OwnJvmTest.class.getName()).getDeclaredMethod("read", String.class, int.class);
        read.setAccessible(true);
        return (boolean) read.invoke(null, GATEWAY, 60) ? WELL : "it is unavailable";
    }

    /** A port whose queue is full drops what comes, as a dead machine does. Each client draws its address, and Netty would dial that for 30 s. */
    private static String besideADeadAddress() throws IOException {
        int port = Integer.parseInt(GATEWAY.substring(GATEWAY.indexOf(':') + 1));
        List<Socket> queue = new ArrayList<>();
        try (var dead = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
            try {
                while (queue.add(new Socket()))
                    queue.get(queue.size() - 1).connect(new InetSocketAddress(dead.getInetAddress(), port), 300);
            } catch (SocketTimeoutException e) {
                // It is full.
            }
            var threads = Executors.newCachedThreadPool();
            var reads = IntStream.range(0, 30)
                    .mapToObj(client -> CompletableFuture.supplyAsync(() -> read("gateways:" + port, 25), threads))
                    .toList();
            return reads.stream().allMatch(CompletableFuture::join) ? WELL : "a call waits for it";
        }
    }

    private static boolean read(String gateways, int timeoutSeconds) {
        try {
            open(gateways, timeoutSeconds).get("price");
            return true;
        } catch (LeaseholdException.Unavailable e) {
            return false;
        }
    }
}
