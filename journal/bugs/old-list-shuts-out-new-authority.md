# An old authority's list made the gateway clients refuse the new one's gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** An authority that counts its serial numbers was replaced by one of the same name. The old one had revoked its number 7, which the new one gave to the gateway. Go, Java, TypeScript and Python failed every call until they were restarted. The nodes accepted that certificate.

**Cause.** The clients kept each entry by its issuer's name and serial number, and never asked who had signed the list. That [had been fixed](revocation-list-taken-but-ignored.md) in Rust alone.

**Fix.** A client notes which authority in `ca.pem` has signed a list. A counted serial number then names only a certificate that this authority has signed too. A list whose signer is not known counts by name, as before, so a doubt ends in a refusal.

**What is left.** For that reason two intermediate authorities of one name are told apart only if `ca.pem` has the one that signed the list. Python also refuses if the two have different kinds of key, which its library reports as it does an algorithm that it lacks.

**Test.** `authorities.a_list_spares_the_same_number_from_another_authority_of_its_name`. The cases of a change of authority had only random serial numbers.
