# A change of authority let revoked certificates in

**Found by** reading the manual, whose first round deleted `revoked.pem`. A later reading found that copying the new authority's list over the old one did the same, and so did an older list of the same authority.

**Cause.** A list made rustls refuse every authority without one. All authorities also had the same name, so one's list was held against the other's certificates. And nothing compared a new list with the one that it replaced.

**Fix.** A new authority has a random part in its name, and `revoked.pem` may hold a list for each authority in `ca.pem`. A reload is refused if it forgets a revocation by an authority that is still trusted.
A process that starts has nothing to compare with, so it goes by the order of `ca.pem`, where the new authority comes after the old: none may have a list unless those before it do.

Demanding a list from every authority would be simpler. But an old one that has never revoked anything has none, and cannot sign one once its key is lost.

**Test.** `revoked_certificates_stay_out_while_the_authority_changes`, `a_new_authoritys_list_does_not_replace_the_old_ones_until_the_last_round` and `a_list_that_is_older_missing_or_from_a_copy_of_the_authority_is_refused`.

**Cost.** Undoing a revocation takes a restart. A process that starts without `revoked.pem`, or with an older list, cannot know better.
