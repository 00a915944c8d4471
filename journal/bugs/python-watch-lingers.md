# After an outage, a Python watch stayed at a gateway that was still cut off

**Found by** reading.

**Cause.** A watch could not tell a slow link from a dead one, so it waited twice as long at each gateway after every round without progress. In an outage of all gateways that wait grew
with the outage. If only the other gateway then came back, the watch sat it out, and raised `Unavailable` meanwhile.

**Fix.** A stall says [how long no data has reached the gateway](gateway-watch-on-a-slow-link.md). The wait grows, and applies, only where data is arriving.

**Test.** `test_a_watch_keeps_moving_while_all_its_gateways_are_cut_off`.

**Cost.** During an outage a watch opens a new stream every few seconds.
