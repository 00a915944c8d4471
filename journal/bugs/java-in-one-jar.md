# A Java program in one jar cannot connect

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Packed by Maven's shade or assembly plugin with its default settings, it fails with `Could not find a NameResolverProvider`. The shade plugin's `ServicesResourceTransformer` avoids it.

**Cause.** gRPC finds its resolver through service files, and two of its jars have files of the same name.

**A possible fix.** Resolve names in the client, and register `pick_first`.

**Test.** `aProgramInOneJarConnects`.
