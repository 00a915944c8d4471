# Java could not use Ed25519 keys

**Found by** an independent tester (a model), on real processes of 0.5.0.

Nodes, gateways and Go take them. Java said that the key was not the certificate's.

**Cause.** That check signed an empty message, which the JDK's Ed25519 does not verify. With that mended the handshake failed, in Netty's native TLS library.

**Fix.** The check signs the certificate, and a client whose own key is Ed25519 uses the JDK's TLS. With another kind of key it still cannot verify a gateway that has one. The JDK's for all was tried first: on a swamped machine a cold JVM made 30 to 55% fewer checkouts in its first 6 s, in three of three runs. Each connection has a context of its own, since a resumed session would skip the check of revocations.

**Test.** `authorities.keys_may_be_ed25519`.
