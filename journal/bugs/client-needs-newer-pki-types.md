# The Rust client did not build with a version that it allowed

**Found by** an independent tester (a model), with 0.5.0. An application that had rustls-pki-types 1.11 or 1.12 could add the client, and then failed to compile it.

**Cause.** The client hashed certificates, which that crate allows from 1.13. It reached the type through rustls, so no manifest of its own bounded the version, and `check-dependencies` lowered only those that one names.

**Fix.** It hashes their bytes. The check now lowers indirect dependencies too, which showed one more: two statics needed a newer lock_api than parking_lot asks for.

**Test.** `crates/client/check-dependencies`.
