# Idle sockets failed a healthy node's probes

**Found by** an independent tester (a model), on real processes. 64 connections to the metrics port that sent nothing made `/ready` and `/health` time out, on nodes and gateways.

**Cause.** The listener took one of 64 places before it accepted, and a silent socket kept its place for 10 s.

**Fix.** It always accepts. With 128 open, the host that has most loses one: its oldest that has asked for nothing. To close a prober's, strangers must open 128 between the prober's connection and its request.

**Test.** `connections_that_say_nothing_make_way_for_a_probe`.

**A second tester broke the fix.** Against 160 addresses with one connection each, a prober with two was the host that had most. Up to eight now count alike, and the oldest goes. The test is `strangers_with_an_address_each_do_not_make_the_prober_the_greediest`.
