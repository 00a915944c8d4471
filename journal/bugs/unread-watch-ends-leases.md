# Behind HAProxy, a watch that was not read ended its client's leases

**Found by** trying a busy consumer against proxies' idle limits. Those did no harm, but a transaction beside it was rolled back, in HAProxy's `http` mode only.

**Cause.** A watch is read on demand, so a backlog fills its window. HAProxy 2.6 then passes nothing else from that gateway to the client's connection, pings included. I inferred that from the outside, and did not read its source. nginx has a connection to the gateway for each stream.

**Fix.** Watches' streams have connections of their own, in both clients and in the protocol's page. Acknowledgements stay with the transactions.

At first the two chose their gateways apart. A case of the suite showed that transactions used to leave a bad gateway when a watch did, so they still do.

**Rejected.** A connection for each watch: they would spread over a gateway's threads, and each thread polls every shard. Dropping a stream that is unread for a second: a consumer that is merely slow blocks the connection all the time.

**Test.** `watches.an_unread_watch_holds_up_no_transaction_or_acknowledgement_behind_a_proxy`, which failed twice of twice in each client without it.

**Cost.** One more connection for a client that watches. Behind that proxy, an unread watch can still hold up the same client's other watches for a timeout.
