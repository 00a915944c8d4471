# Revocation is a lookup

**Problem.** rustls judged the lists. It [passed over one whose scope it could not match](bugs/revocation-list-taken-but-ignored.md), and consulted only an authority's first.
To keep a list from shrinking, a reload demanded a superset, which [an authority that prunes its list can never give](bugs/pruned-list-blocks-revocations.md).

| Option | Result, by reasoning |
|---|---|
| Refuse an unknown status | Refuses every certificate whose distribution point differs, and all of an authority that has no list yet |
| Keep rustls's check, and look the serial up as well | Two rules, and rustls still refuses whole lists for forms that it does not know |
| **Give rustls no list, and look every certificate of a verified chain up** | Chosen. [The four gateway clients](bugs/clients-trust-a-revoked-gateway.md) do the same |

The process keeps the union of all lists that it has taken up. That replaced the choice of the fullest list, and the refusal of a shorter one, which is now a warning.

rustls also checked each list's signature, which tells a wrong cluster's file from the right one, and two authorities of one name apart. That is now one call of the provider's verifier. A file needs one list that verifies. Its others may be from intermediate authorities that only clients have.

An entry matches by issuer and serial number. A serial of eight bytes or more matches under any issuer, since `openssl ca -revoke` lists an intermediate's certificate in the root's list without complaint.
Matching every serial so was rejected: the usual recipes count from the same number in root and intermediate, so revoking one certificate would shut out another.

The cost is one parse of each certificate in a handshake, if there is a list. It was not timed.
