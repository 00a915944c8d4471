# Java could not use Ed25519 keys

**Found by** an independent tester (a model), on real processes of 0.5.0.

Nodes, gateways and Go take them. Java said that the key was not the certificate's.

**Cause.** That check signed an empty message, which the JDK's Ed25519 does not verify. With that mended the handshake failed, in Netty's native TLS library.

**Fix.** The check signs the certificate, and the client uses the JDK's TLS, as its diagnosis did already. So it also behaves alike with and without native libraries. Each connection has a context of its own, since a resumed session would skip the check of revocations.

**Test.** `authorities.keys_may_be_ed25519`.
