# A read-only certificate moved another program's consumer

**Found by** an independent check of the operator's tools. Somebody watched under the outbox's name while that was away, and the outbox then got none of ten orders, with no error.

**Cause.** Only the range was checked against the certificate. A name belonged to whoever could read that.

**Fix.** A name also belongs to the limits of the certificate that first used it. A node fills those in for a limited client, and a gateway for its applications. Other certificates are refused.

**Not chosen.** A renewed certificate has another name, so that cannot be the owner. With separate names for each owner, a consumer whose limits change would begin at the present in silence.

**Test.** `a_consumers_name_belongs_to_one_certificate_and_its_renewals_with_the_same_limits`.

**Cost.** A consumer that moves to other limits takes a new name, and starts from its latest cursor. The manual first said to drop the name and use the last commit's cursor, which another check found too old on a quiet prefix.

## Certificates with the same limits

**How it showed.** A second program with the same prefixes watched under the outbox's name, and the outbox skipped an order.

**Cause.** A renewal had a new name and a new key, so it differed in nothing from a second program's certificate.

**Fix.** A certificate has an owner: its `leasehold-owner:` URI, or else its name. `certs --renews` carries that over. The first caller with an owner claims a consumer's name, and the meta group refuses every other.
A client says its own, a gateway says its application's, and a node replaces what a limited client says.

| Choice | Why |
|---|---|
| The owner's name is stored, and not a hash | The refusal can then print the very command to run. It costs up to 255 bytes for each named consumer |
| The URI has its own scheme | 0.4.1 refuses a certificate with an unknown `leasehold:` limit |
| An operator's certificate is no exception | A mistaken name is likeliest at a shell |
| Before `finalize`, a client with TLS asks for the map's epoch before each call, and leaves the owner out | So a watch that runs through `finalize` claims its name with its next report. The first version trusted the client's map. In an upgrade from 0.4.1, a client that only watched never heard of the new format, and another certificate took its name |
| The refusal is `invalid` | The first version said `forbidden`, which an application takes for a fault of its gateway, and tries another |
| A running watch ends at this refusal | It ignored every refused report, and would have run on with no history kept for it |
| A running process still takes a renewed certificate with another owner | Refusing it would stop nodes, and clients without consumers, when the old one expires |

**A name that was issued twice.** Two programs each got `certs --role client`, and moved the folder away. Both were called `client`, so the second took the first's consumer, which skipped three commits.
A name that the authority has issued before now gets an owner with a random suffix, unless it renews. `--renews` takes that owner too, since the refusal prints it. Refusing the name would have stopped scripts that issue it again for programs without consumers.
So does a name that a renewal has brought in from another authority, which a second tester found.
Two such certificates from 0.4.1 still share their owner, and so do two of one name from two authorities. The test is `a_name_that_is_issued_again_has_another_owner_unless_it_renews`.

**Cost.** A renewal without `--renews` is refused, and so are two processes of one consumer with unrelated certificates.

**What cannot be fixed.** Two programs with one certificate, or without TLS, look like one that has restarted.

**Tests.** The one above, `a_client_from_before_finalize_claims_its_names_afterwards`, `a_certificate_with_equal_limits_cannot_move_anothers_consumer`, `an_open_watch_fails_once_its_dropped_name_belongs_to_another`, `a_renewal_has_the_first_owner_whatever_has_become_of_that_certificate` and `every_part_of_a_name_belongs_to_the_first_program_that_claims_one`.

## One name from two authorities

**Found by** an independent reader of this journal (a model), as a suspect. It showed on real processes: while the nodes trusted two authorities, each one's `client` watched under one name, and the first program skipped an order.
Every authority begins with a `client`, so a change of the authority makes that pair by default.

**Fix.** Every certificate that `certs` issues gets an owner with a random suffix, unless it renews. That replaces the rule about names that the authority has issued before.

**Not chosen.** With the issuer in the owner, every consumer would be refused after a change of your own authority, where the name is what stands for the program.

**Cost.** A new authority's certificate needs `--renews` even if it keeps its name, as the manual already said.

**What cannot be fixed.** Two certificates of one name that have been issued already, with no owner of their own, look like a certificate and its renewal. Each pair has one name, two keys and two serial numbers, and after a change of the authority two issuers. Either may be used beside the other, as in a rolling restart.
To refuse the second key would stop the consumer at each such renewal, and with an authority of your own at every one. `two_certificates_of_one_name_from_an_earlier_release_have_two_owners` is expected to fail.

**Test.** The last lines of `a_name_that_is_issued_again_has_another_owner_unless_it_renews`.
