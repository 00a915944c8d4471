# A busy client had its memory limits many times over

**Found by** reading: the limits on locked values (1 GiB) and remembered reads (256 MiB) are a client's, but each coordinator counted for itself. A client takes
another coordinator for each 20,000 transactions a second, up to 16.

A client's coordinators now share the two sums. Dividing the limits among them would have refused a client that had room.

Test: `the_coordinators_of_one_client_share_its_limit_on_locked_values`. The cost is a few atomic additions in each transaction, [timed with other fixes](../checkout-cost.md).
