# Two fault scripts failed on busy cores

**Found by** runs of the independent testers' scripts, whose output was not kept. Nothing in the store was changed for either.

**A paused consumer catches up on a busy counter.** That script allows two elections, and a wait of a second. It passed on 22, two and one shared cores. With 30 or 100 busy loops on the same single core, it failed with 8 and 34 elections.
With no consumer at all it failed alike, with 8 and 24. The nodes logged stalls of 0.3 to 0.6 s, in which they worked under 10 ms. So that is [starvation](starved-nodes.md), and not the feed. No lease was lost.

**A node is restarted while it refills a small disk.** Of 54 runs, with up to five clusters on one core, one failed, and none filled the disk or had a node exit. There the first copy had not reached three quarters within the script's 30 s,
before any restart, at a load average of about 140. The logs show one snapshot and no error, but not whether it was slow or stood still.
The script also has a race: if it is held up for 3 s before a restart, the copy ends first, and it waits in vain for another.
