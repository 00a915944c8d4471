package leasehold;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import leasehold.LeaseholdException.Invalid;

/** A gateway's address, and the way to dial it. */
final class Endpoint {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):(\\d{1,5})");
    private static final String NOT_A_GATEWAY = "Give the address of `leasehold gateway`, whose default port is 7500";
    private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
    private static final int SETTINGS_FRAME = 4;
    private static final int LEAST_PROBE_MS = 3000;

    final String address;
    /** Or {@code null}. */
    final TlsFolder tls;

    /** How long a diagnosis may take: this gateway's share of the timeout. */
    final int probeMs;

    private final String host;
    private final int port;

    private Endpoint(String address, TlsFolder tls, long shareMs) {
        Matcher parts = ADDRESS.matcher(address);
        port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port == 0 || port > 0xffff || !isUri(address)) {
            throw new Invalid(
                    "a gateway's address must be like host:7500 or [::1]:7500, with no underscore, not " + address);
        }
        this.address = address;
        this.tls = tls;
        host = parts.group(parts.group(1) == null ? 2 : 1);
        probeMs = (int) Math.min(Math.max(shareMs, LEAST_PROBE_MS), Integer.MAX_VALUE);
    }

    /** In random order. */
    static List<Endpoint> listOf(String addresses, TlsFolder tls, long timeoutMs) {
        var listed = Pattern.compile("[^\\s,]+").matcher(addresses).results().toList();
        List<Endpoint> all = new ArrayList<>();
        listed.forEach(one -> all.add(new Endpoint(one.group(), tls, timeoutMs / listed.size())));
        if (all.isEmpty()) throw new Invalid("a gateway's address is missing");
        Collections.shuffle(all);
        return all;
    }

    /** gRPC takes no other. */
    private static boolean isUri(String address) {
        try {
            return URI.create("//" + address).getHost() != null;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    InetSocketAddress unresolved() {
        return InetSocketAddress.createUnresolved(host, port);
    }

    /** Those that a new connection would use, if any. */
    TlsFolder.Certificates certificates() {
        return tls == null ? null : tls.certificates();
    }

    /** Finds out what keeps every connection from working, since gRPC only says that it was closed. Empty if that may pass. */
    String diagnose() {
        String answer;
        try (Socket plain = new ProbeSocket()) {
            plain.connect(new InetSocketAddress(host, port), probeMs);
            plain.setSoTimeout(probeMs);
            answer = greet(tls == null ? plain : secure(plain));
        } catch (IOException | GeneralSecurityException e) {
            String why = String.valueOf(e.getMessage());
            if (e.getCause() instanceof CertificateException) return "its certificate is not accepted: " + why;
            if (why.contains("Received fatal alert")) return "it refuses the certificate in " + tls.path + ": " + why;
            boolean isPlain = why.contains("nrecognized SSL message") || why.contains("plaintext connection");
            return isPlain ? "it does not use TLS, but this client has `tls` or LEASEHOLD_TLS set" : "";
        }
        if (answer.length() <= 3 || answer.charAt(3) == SETTINGS_FRAME) return "";
        if (answer.contains("LSHD")) return "that is a node's port. " + NOT_A_GATEWAY;
        if (!answer.startsWith("\25\3")) return "it does not speak gRPC. " + NOT_A_GATEWAY;
        return "it asks for TLS. Set `tls` or LEASEHOLD_TLS to a client folder from `leasehold certs`";
    }

    private static String greet(Socket socket) throws IOException {
        socket.getOutputStream().write(PREFACE.getBytes(StandardCharsets.ISO_8859_1));
        byte[] answer = new byte[256];
        return new String(answer, 0, Math.max(socket.getInputStream().read(answer), 0), StandardCharsets.ISO_8859_1);
    }

    private Socket secure(Socket plain) throws IOException, GeneralSecurityException {
        var with = tls.certificates();
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(new KeyManager[] {with.own()}, new TrustManager[] {tls.trust(with)}, null);
        var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, host, port, true);
        var parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }

    /** Hides a failed write, since a refusal may be waiting all the same. TLS would close the socket with that unread. */
    private static final class ProbeSocket extends Socket {
        ProbeSocket() {
            super(Proxy.NO_PROXY);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    try {
                        out.write(bytes, offset, length);
                    } catch (IOException e) {
                        // The next read gives the refusal, or the end of the connection.
                    }
                }
            };
        }
    }
}
