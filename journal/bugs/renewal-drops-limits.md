# A renewal made a limited certificate unlimited

**Found by** an independent tester (a model), on real processes. The manual's renewal command, for a read-only certificate with a prefix, issued one without limits. The running application took it up, and could then read and write everything.

**Cause.** `certs --renews` took only the owner from the old certificate.

**Fix.** It also takes each limit and the hosts, unless they are given. A higher role or a wider prefix is refused. A narrower one is allowed, so that a consumer can move from an operator's certificate to a client's.

**Test.** `a_renewal_keeps_the_limits_and_hosts_and_allows_no_more`.
