# A Python watch never advanced on a slow link

**Found by** reading, for the link to the gateway, and by an independent tester of the clients for the gateway's links to the nodes. Either way it opened its stream again and again.

**Causes.** gRPC shows only whole messages, so one that took longer than `timeout` looked like silence. And a stall counted from the start of a round over all shards, however many had answered since.

**Fix.** Python asks for messages of 16 KiB, with values in parts, and raises if streams keep falling silent with no progress. A stall counts from the last answer.

**Tests.** `test_a_value_that_takes_longer_than_the_timeout_arrives` and `test_a_watch_gets_on_while_its_gateways_link_is_slow`.

**Cost.** More messages. A shard's single answer that needs over 5 s to reach the gateway can still end the stream as unavailable, each time.
