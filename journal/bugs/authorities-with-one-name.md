# A change between two older authorities shut the new certificates out

**Found by** reading the [earlier fix](revoked-during-change.md). With two authorities that 0.2.0 had made, an operator who kept `revoked.pem`, as the manual now says, had the second round's certificates refused.

**Cause.** That fix gave new authorities different names. Older ones share one, and both rustls and the reader of `revoked.pem` took a list for that of any authority with its name.

**Fix.** A list belongs to the authority with its name and key identifier. A certificate is checked against each authority in turn, without the lists of its namesakes. Python compares serial numbers, and was not affected.

**Test.** `two_authorities_with_the_same_name_each_keep_their_own_list`.

**Cost.** A second check in some handshakes while `ca.pem` has two authorities.
