# A renewed gateway went on under its old certificate

**Found by** an independent tester (a model), on real processes of 0.5.0, in TypeScript, Go and Java.

An operator renewed a gateway's certificate, let every transaction end, and revoked the old one. A checkout that had begun 15 s after the renewal lost its seat. No wait would have helped.

**Cause.** The gateway showed the new certificate only on new connections, and clients dial again only when their own files change. They close a connection whose certificate is revoked.

**Fix.** Each of a gateway's threads has one gRPC server for each certificate. At a renewal it starts the next, and ends the last as it does at SIGTERM: HTTP/2's GOAWAY, while open calls go on without a time limit.
A new list or authority alone moves nobody.

The test then failed in Java, whose channel had dialled again by itself, and was still closed for the first certificate that it had met. New calls now leave a channel that has met two.
A first version closed any handshake that was under way at the renewal. That failed a call in one run of six, since a client that one thread has sent away dials the next at just that moment.

**Cost.** Every application connects again within a second of the gateway's reload.

**Test.** `a_gateways_old_certificate_can_be_revoked_once_the_transactions_from_before_its_renewal_have_ended`, in the conformance suite. That had renewed only the application's certificate.
