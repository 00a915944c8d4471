# `status` said "catching up" of a group that had no leader (open)

**Found by** the independent tester of the last recorded check, in one run of 71. A wiped node had just got the meta group's snapshot, four entries short, when its sender's machine was rebooted.
The group then stayed down for the last 90 s of the run. `status` said that the first node was catching up, not that it waited for an operator, although it did advise `accept-risk`.

**Cause,** by reading. A replica that knows how far it must catch up says only that. One bad disk beside a rebooted machine is a documented wait.

**Not reproduced.** In my three tries in the simulator, a reboot of the leader while a wiped replica caught up ended with a leader again. So I have not shown that this wait was needed, and there is no test.
