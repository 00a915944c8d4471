package leasehold;

import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;
import leasehold.LeaseholdException.Invalid;

/**
 * A client folder from {@code leasehold certs}.
 *
 * <p>Invariant: a certificate that revoked.pem has listed stays refused, whatever becomes of the file.
 */
final class TlsFolder {
    private static final Pattern BLOCK = Pattern.compile("-----BEGIN ([^-]+)-----([^-]+)-----END");

    private record Identity(X500Principal issuer, BigInteger serial) {
        private static final X500Principal ANY = new X500Principal("");

        /** A serial number of eight bytes was drawn at random, so any issuer's list may have it. */
        Identity {
            if (serial.toByteArray().length >= 8) issuer = ANY;
        }
    }

    /** Replaced whenever the files are. */
    record Certificates(List<String> files, KeyManager own, X509ExtendedTrustManager authorities) {
        /** Whether ca.pem has at most been added to since the earlier ones. */
        boolean stillTrust(Certificates earlier) {
            return files.get(0).contains(earlier.files.get(0));
        }
    }

    final Path path;
    /** By the key that has signed the list, if ca.pem had that. */
    private final Map<Optional<PublicKey>, Set<Identity>> revoked = new ConcurrentHashMap<>();

    private volatile Certificates certificates;
    private String list;
    private String failures = "";

    TlsFolder(Path path) {
        this.path = path.toAbsolutePath();
        readCertificates();
        readRevoked();
    }

    Certificates certificates() {
        return certificates;
    }

    boolean hasRevokedPeer(SSLSession session) {
        try {
            return isRevoked(session.getPeerCertificates());
        } catch (SSLPeerUnverifiedException e) {
            // Its handshake is still under way.
            return false;
        }
    }

    private boolean isRevoked(Certificate[] chain) {
        return Arrays.stream(chain).map(X509Certificate.class::cast).anyMatch(this::isListed);
    }

    /** A list spares the certificates of another authority of the same name. */
    private boolean isListed(X509Certificate one) {
        var identity = new Identity(one.getIssuerX500Principal(), one.getSerialNumber());
        return revoked.entrySet().stream()
                .filter(listed -> listed.getValue().contains(identity))
                .map(Map.Entry::getKey)
                .anyMatch(signer -> signer.isEmpty()
                        || identity.issuer().equals(Identity.ANY)
                        || hasSigned(signer.get(), one::verify));
    }

    private interface Signed {
        void verify(PublicKey key) throws GeneralSecurityException;
    }

    private static boolean hasSigned(PublicKey key, Signed signed) {
        try {
            signed.verify(key);
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Takes up the files that are usable. */
    synchronized void refresh() {
        StringBuilder found = new StringBuilder();
        for (Runnable read : List.<Runnable>of(this::readCertificates, this::readRevoked)) {
            try {
                read.run();
            } catch (Invalid e) {
                found.append(": ").append(e.getMessage());
            }
        }
        String before = failures;
        failures = found.toString();
        if (!failures.isEmpty() && !failures.equals(before)) {
            String warning = "keeping the earlier TLS files" + failures;
            Threads.BACKGROUND.execute(() -> System.getLogger("leasehold").log(Level.WARNING, warning));
        }
    }

    TrustManager trust(Certificates with) {
        return new Trust(with.authorities());
    }

    /** Netty's native TLS is quicker than Java's own, but takes no Ed25519 key. */
    ChannelCredentials credentials(Certificates with) {
        var builder = SslContextBuilder.forClient().keyManager(with.own()).trustManager(trust(with));
        try {
            boolean isEd25519 = certificatesIn(with.files().get(1))[0].getPublicKey() instanceof EdECKey;
            builder = isEd25519
                    ? GrpcSslContexts.configure(builder, SslProvider.JDK)
                    : GrpcSslContexts.configure(builder);
            return NettySslContextChannelCredentials.create(builder.build());
        } catch (SSLException | CertificateException e) {
            throw unusable("cert.pem and key.pem", e);
        }
    }

    private synchronized void readCertificates() {
        List<String> files = List.of(read("ca.pem"), read("cert.pem"), read("key.pem"));
        if (certificates != null && certificates.files().equals(files)) return;
        String at = "ca.pem";
        try {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            for (Certificate authority : certificatesIn(files.get(0)))
                store.setCertificateEntry("ca " + store.size(), authority);
            var authorities = TrustManagerFactory.getInstance("PKIX");
            authorities.init(store);

            at = "cert.pem and key.pem";
            Certificate[] chain = certificatesIn(files.get(1));
            store.setKeyEntry("own", keyOf(chain[0], files.get(2)), new char[0], chain);
            var own = KeyManagerFactory.getInstance("SunX509");
            own.init(store, new char[0]);
            certificates = new Certificates(files, own.getKeyManagers()[0], (X509ExtendedTrustManager)
                    authorities.getTrustManagers()[0]);
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw unusable(at, e);
        }
    }

    private synchronized void readRevoked() {
        if (!Files.exists(path.resolve("revoked.pem"), LinkOption.NOFOLLOW_LINKS)) return;
        String text = read("revoked.pem");
        if (text.equals(list)) return;
        try {
            List<byte[]> lists = blocks(text, "X509 CRL");
            if (lists.size() + 1 != text.split("-----BEGIN", -1).length)
                throw new IllegalArgumentException("it must hold whole revocation lists");
            for (byte[] der : lists) {
                var one = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(der));
                if (one.getRevokedCertificates() == null) continue;
                var signer = Arrays.stream(certificates.authorities().getAcceptedIssuers())
                        .map(X509Certificate::getPublicKey)
                        .filter(key -> hasSigned(key, one::verify))
                        .findFirst();
                var listed = revoked.computeIfAbsent(signer, unused -> ConcurrentHashMap.newKeySet());
                for (var entry : one.getRevokedCertificates())
                    listed.add(new Identity(one.getIssuerX500Principal(), entry.getSerialNumber()));
            }
            list = text;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw unusable("revoked.pem", e);
        }
    }

    private static Certificate[] certificatesIn(String text) throws CertificateException {
        List<Certificate> all = new ArrayList<>();
        for (byte[] der : blocks(text, "CERTIFICATE"))
            all.add(CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der)));
        return all.toArray(Certificate[]::new);
    }

    /** A renewal copies one file after the other, and Java itself would not notice that they do not match. */
    private static PrivateKey keyOf(Certificate certificate, String text) throws GeneralSecurityException {
        String algorithm = certificate.getPublicKey().getAlgorithm();
        PrivateKey key = KeyFactory.getInstance(algorithm)
                .generatePrivate(
                        new PKCS8EncodedKeySpec(blocks(text, "PRIVATE KEY").get(0)));
        Signature proof = Signature.getInstance(
                switch (algorithm) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> algorithm;
                });
        // Java's Ed25519 verifies no empty message.
        byte[] message = certificate.getEncoded();
        proof.initSign(key);
        proof.update(message);
        byte[] signed = proof.sign();
        proof.initVerify(certificate.getPublicKey());
        proof.update(message);
        if (!proof.verify(signed)) throw new GeneralSecurityException("the key is not the certificate's");
        return key;
    }

    private static List<byte[]> blocks(String text, String label) {
        List<byte[]> found = BLOCK.matcher(text)
                .results()
                .filter(block -> block.group(1).equals(label))
                .map(block -> Base64.getMimeDecoder().decode(block.group(2)))
                .toList();
        if (found.isEmpty())
            throw new IllegalArgumentException("it has no whole block that begins with BEGIN " + label);
        return found;
    }

    private String read(String name) {
        // Unlike Files, this works on a thread that has been interrupted.
        try (var file = new FileInputStream(path.resolve(name).toFile())) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw unusable(name, e);
        }
    }

    private Invalid unusable(String files, Exception why) {
        return new Invalid("cannot use " + files + " in " + path + " for TLS: "
                + Objects.toString(why.getMessage(), why.toString()));
    }

    /** Java's own check of revocations would refuse every gateway of an authority that has no list yet. */
    private final class Trust extends X509ExtendedTrustManager {
        private final X509ExtendedTrustManager authorities;

        Trust(X509ExtendedTrustManager authorities) {
            this.authorities = authorities;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            authorities.checkServerTrusted(chain, type, engine);
            accept(chain);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            authorities.checkServerTrusted(chain, type, socket);
            accept(chain);
        }

        private void accept(X509Certificate[] chain) throws CertificateException {
            if (isRevoked(chain)) throw new CertificateException("it has been revoked");
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            throw new CertificateException("the host cannot be checked");
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            throw new CertificateException("this is no server");
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
                throws CertificateException {
            checkClientTrusted(chain, type);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
                throws CertificateException {
            checkClientTrusted(chain, type);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return authorities.getAcceptedIssuers();
        }
    }
}
