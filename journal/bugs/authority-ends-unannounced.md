# Nothing warned of the end of the certificate authority

**Found by** an independent tester, a model. An expired authority shut Python clients out, while `status` said healthy.

**Cause.** rustls takes only a name and a key from an authority, and ignores its dates. gRPC's TLS library checks them. Our warnings looked only at each process's own certificate.

**Fix.** A process notes when the authority of its own certificate ends. `status`, the logs and the expiry metric, and so the alert, now cover that. Other authorities in `ca.pem` are left out, even of the same name, so the warning ends once a process has a new authority's certificate.
Making Rust refuse too was rejected: it would turn an outage of some clients into one of the cluster, which could then not change its authority in rounds.

**Cost.** One more check of a signature for each authority when the files are read. `status` sees only its own `ca.pem`. Each node's shows in its log and its metric.

**Why the tests missed it.** Their authorities last 30 years.

**Test.** `an_ending_authority_is_reported_to_the_holders_of_its_certificates`.
