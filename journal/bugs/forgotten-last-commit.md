# A process without a client forgot its last commit

**Found by** reading.

**Cause.** The [last commit](../commit-order.md) was kept only while some client of that cluster lived. A new transaction takes a timestamp above it anyway, but a resumed hold does not. So a process that connects for each
webhook could commit two holds out of order, within 50 ms of each other.

**Fix.** It is kept until the process ends.

**Test.** `commits_are_in_order_although_the_process_has_no_client_between_them`.

**Cost.** About 100 bytes for each cluster that a process has ever used.
