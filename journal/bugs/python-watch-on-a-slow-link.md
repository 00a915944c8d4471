# A Python watch never advanced on a slow link

**Found by** reading, for the link to the gateway, and by an independent check of the clients for the gateway's links to the nodes. Either way it opened its stream again and again.

**Causes.** gRPC shows only whole messages, so one that took longer than `timeout` looked like silence. And a stall counted from the start of a round over all shards, however many had answered since.

**Fix.** Python asks for messages of 16 KiB, with values in parts, and raises if streams keep falling silent with no progress. A stall counts from the last answer.
That did not cure the original case, where a single answer took over 5 s. So Python now reports a stall without giving its stream up if it has only one gateway. With several it waits twice as long after each round of them, [if their links are delivering](python-watch-lingers.md).

**Tests.** `test_a_value_that_takes_longer_than_the_timeout_arrives`, `test_a_watch_gets_on_while_its_gateways_link_is_slow` and `test_an_answer_that_takes_a_gateway_longer_than_the_timeout_arrives`.

**Cost.** More messages. With one gateway, its loss of the cluster is reported after `timeout`, not after 5 s.
