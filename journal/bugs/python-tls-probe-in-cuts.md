# Under TLS, Python lost calls and leases in cuts that they should survive

**Found by** an independent tester, a model, checking [the fix for revoked gateways](running-client-trusts-revoked-gateway.md) before its release.
With no `revoked.pem`, a first `get` failed in a cut of 7.3 or 7.6 s (6 of 6). At a round trip of 400 ms, a lease of 30 s was lost in a cut of 23 s (3 of 6).

**Cause.** That fix made every TLS connection wait for a probe of the gateway's certificate. A probe is dialled once, so it waited for TCP's backoff. It also doubled the round trips that a detour must fit into 2 s.

**Fix.** While nothing is revoked there is no probe, and gRPC trusts the authority, as in 0.4.0. At the first list, new calls, watches and keep-alives move to a checked connection.
Open transactions cannot move. They go on if [their own gateway's certificate](#a-transaction-stayed-open-at-a-revoked-gateway) is not revoked.

Rejected unbuilt: making the probe hardier, which leaves a second TLS library in every client's way, and ending all transactions at the first list, whatever it names.

**Why the tests missed it.** The tests of cuts had no TLS.

**Tests.** `test_a_first_call_under_tls_gets_round_a_stuck_connection` and `test_a_detour_under_tls_succeeds_on_a_far_link`. The tester's script passes 12 of 12.

**With a list,** the lease was still lost. A detour now first trusts the certificates that have already passed and have not been revoked since, and probes only if that connection fails. That costs one more handshake after a renewal.

**A first call** still failed in two ways, as in 0.4.0. With a list, its probe was dialled once; now a new one goes beside it every 2 s.
And gRPC gives a dial up after 20 s, which counted as a refusal; a dial that fails after over 2 s now counts as stuck, so the call goes on with a new channel until its timeout.
Their tests are the first one above with a list, and `test_a_first_call_survives_a_cut_of_over_20_s`.

## A transaction stayed open at a revoked gateway

**How it showed.** At the first list, 16 probes of the address decided whether open transactions went on. Behind a balancer they could all miss the revoked gateway.

**Fix.** The probes are gone. The earlier fixes assumed that gRPC shows no peer's certificate, but its diagnostics (channelz) do, in 1.80 and in 1.86.
The transactions go on only if every open call to that address is counted on a connection whose certificate is not revoked. What cannot be traced within half a second ends.
Counting is needed because a channel no longer lists a connection once its gateway has said that it is stopping.

**Tests.** `test_a_first_list_ends_a_connection_to_a_revoked_gateway_behind_a_balancer` and the two after it.

**Cost.** The functions are in a private module of grpcio, which its own `grpcio-channelz` calls. If they change, a first list ends all open transactions as `unavailable`, once.
It also ends those at a sound gateway that is stopping, or that is being dialled just then.
