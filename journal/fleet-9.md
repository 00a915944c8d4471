# The whole fleet, once late is no longer taken for lost

**The question.** Do Tollgate's 183 storage machines still refuse anybody in a lost zone, once the store stops reacting to lateness? [0.5.0 refused 5%](fleet-8.md#all-of-it), at 150,000 a second and at 300,000.
Is a live lease lost when every node is then killed and started, and does a consumer of the whole feed stay within 5 s?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

**The rehearsal's question.** Does the whole scene run, and does it show a plain bug first? 66 nodes are the fewest at which the meta group has machines of its own.

The rehearsal refused 29,278 in a lost zone, nearly all at one heir. Its reactor stood in the scheduler's queue for a third of the time, on a machine that was a fifth idle.

**So there is a further question.** Does the whole fleet refuse fewer with the real-time priority that the systemd unit allows? The run has not been made yet.
