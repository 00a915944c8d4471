# Behind a balancer, Python stayed on a gateway that had lost the cluster

**Cause.** After `unavailable` it turned to the next address. With one address that was the same connection, and a TCP balancer chooses only for new ones.

**Fix.** A connection whose gateway has failed a call is replaced. That waits until the new one is up, since the name may no longer resolve, and new work waits up to a second for it. Open transactions and watches stay where they are.
The gateway now marks such errors with `try_another_gateway`, so no client keeps a list of kinds for transactions. TypeScript already opened a new connection.

**Test.** `proxies.it_leaves_a_gateway_that_is_cut_off_although_it_has_only_the_balancers_address`.

## TypeScript gave up a connection that worked

It replaced a connection at once after any refusal, such as `forbidden`. While no new one could be made, as in an outage of DNS, every later call then failed. It now waits for the new one, as Python does.
`proxies.a_connection_that_works_is_kept_until_a_new_one_does` tests that. A connection that is broken or silent is still replaced at once, and its name is then looked up again.
