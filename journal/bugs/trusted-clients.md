# Nodes trusted certificates beyond their rights

**Found by** reading.

**Cause.** A node believed any caller's checksum that a timestamp had been issued, so a read-only client could make a shard commit in the future. Any unlimited client could set the oracle forward, as `restore` does. A limited client could replace another coordinator's pins, or fill their table.

**Fix.** The checksum is dropped from a limited certificate's calls, unless it bears [the nodes' seal](limited-commit-in-outage.md). Setting the oracle forward needs an operator, and `restore` asks for it only if the backup is ahead. Pins are kept and counted by their certificate's limits.

**Test.** `a_node_does_not_take_a_limited_certificates_word_for_a_timestamp`, `only_an_operator_moves_the_oracle_or_restores_and_any_client_backs_up_to_a_file` and `a_limited_certificate_neither_replaces_nor_crowds_out_other_pins`.

**Cost.** A restore into a new cluster needs an operator's certificate.
