# A change of authority let revoked certificates in

**Found by** reading the manual, whose first round deleted `revoked.pem`.

**Cause.** A list made rustls refuse every authority without one. All authorities also had the same name, so one's list was held against the other's certificates.

**Fix.** A new authority has a random part in its name. `revoked.pem` may hold a list for each authority in `ca.pem`, or for only some.

**Test.** `revoked_certificates_stay_out_while_the_authority_changes`.

**Cost.** An operator who copies the new authority's list over the old one during the rounds lets the old revoked certificates in until the last, and nothing refuses that. It is what the old rounds always did.
