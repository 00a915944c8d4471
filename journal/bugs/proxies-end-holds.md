# Proxies ended holds and refused locks

**How it showed.** With their default limits, HAProxy ended a hold after 50 s, and nginx ended one when other transactions had written 1 MiB. Behind either, a client with about 100 long holds could begin nothing more.

**Cause.** A hold's pings went on the keep-alive stream, so its own was idle. Transactions shared a stream whatever it had carried. And all streams went on one connection.

**Fix.** A member gets a ping of its own every 15 s, a `Multiplex` goes on in a new stream before 1 MiB, and a client with 64 streams opens another connection. [The design](../proxies.md) has the options.

**Tests.** The conformance suite's `proxies`, with the real programs and the manual's configurations, and `test_only_the_stream_that_a_multiplex_names_goes_on_with_it`.
