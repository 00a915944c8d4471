# A standstill in which packets are lost ends leases early

**Found by** an independent tester of the core. All three nodes were stopped, and their packets dropped, for 3.4 s of a 5 s lease. Three or four of ten live holders expired, where 4 s are promised.
With 3.0 s none did, nor when only the processes were stopped.

**Cause,** by reading. The heartbeats wait in TCP's back-off, and then in that of a new connection's first packet.

**Open.** No fix was tried.

**Test.** None. A story with standstills of 3.4 to 3.9 s lost no lease, so the simulator does not show it.
