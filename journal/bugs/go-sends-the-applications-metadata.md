# Go sent the application's gRPC metadata to the gateway

**Found by** an independent tester (a model), on real processes of 0.5.0.

A context had outgoing metadata for another service. A value that was not ASCII made `Available` fail after 10 s, and `Finish` would have too.

**Cause.** Unary calls were made under the caller's context.

**Fix.** They are made without its metadata. Streams never had it.

**Test.** `TestTheApplicationsMetadataStaysWithIt`.
