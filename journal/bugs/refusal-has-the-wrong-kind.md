# A node's refusal of a certificate has the kind `invalid` (open)

**Found by** an independent tester, a model. Under a client's certificate, `abort`, `scrub` and `delete --prefix` fail as `invalid`, where the manual promises `forbidden`. The call is refused, and the message names the cause.

**Cause.** The protocol has no response for it, so a node sends `Response::Invalid` with a text. Several commands and the coordinator's bulk writes test the role themselves, and give `invalid` too.

**No fix has been tried.** It takes a new response, which clients of format 6 must not be sent, or else telling the kind from the text.

**Why the tests missed it.** They compare these refusals' texts. Those that compare the kind make calls that the client refuses before a node can.

**Test.** `a_nodes_refusal_of_a_certificate_has_the_kind_forbidden` is expected to fail.
