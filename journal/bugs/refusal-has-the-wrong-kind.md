# A node's refusal of a certificate had the kind `invalid`

**Found by** an independent tester, a model. Under a client's certificate, `abort`, `scrub` and `delete --prefix` failed as `invalid`, where the manual promises `forbidden`. The call was refused, and the message named the cause.

**Cause.** The protocol had no response for it, so a node sent `Response::Invalid` with a text. Several commands and the coordinator's bulk writes test the role themselves, and gave `invalid` too.

**Fix.** Format 7 has `Response::Forbidden`. A node sends it to any client whose build knows that format, so it needs no `finalize`. The commands' own tests give that kind too.
A consumer's or a snapshot's name that belongs to another certificate is still `invalid`, as any name that is taken is.

**Cost.** A script that took `invalid` for such a refusal must now expect `forbidden`.

**Why the tests missed it.** They compared these refusals' texts. Those that compared the kind made calls that the client refuses before a node can.

**Test.** `a_nodes_refusal_of_a_certificate_has_the_kind_forbidden`.
