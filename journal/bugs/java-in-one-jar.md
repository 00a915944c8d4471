# A Java program in one jar cannot connect

**Found by** an independent tester (a model), on real processes of 0.5.0.

Packed by Maven's shade or assembly plugin with its default settings, it fails with `Could not find a NameResolverProvider`. The shade plugin's `ServicesResourceTransformer` avoids it.

**Cause.** gRPC finds its resolver through service files, and two of its jars have files of the same name.

**Fix.** The client needs neither file. It gives gRPC a socket address, and registers the policy that [resolves and dials it](healthy-gateway-passed-over.md).

**Test.** `aProgramInOneJarConnects`, which hides every service file of grpc-core that another jar has too.
