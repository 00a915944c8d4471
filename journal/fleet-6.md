# Twice the peak on the full fleet

**The question.** Do 183 storage machines of 4 cores hold 300,000 transactions a second for ten minutes, with TLS, a million detached holds and a consumer of the whole feed,
while shards split, nodes restart and a zone is lost for two minutes? One machine carries a fifth of that rate, and its packets cost almost nothing, so it cannot answer.

The scripts ran on one machine first. A rehearsal with four shards at the same load for each answers three smaller questions before the large run:
does a leader leave a host that takes its processor, how many machines do the coordinators need, and does a returning zone catch up without refusals?

That rehearsal failed, with leaders whose one thread was full. A second asks where that thread's time goes on such machines, and whether three shards on each machine share the work better.
A busy single machine could not say: its 400 coordinators ran out of cores first.

A third, with two shards, asks why a planned transfer costs a second there, and whether the fix below cures it.
A fourth asks at which rate the whole scene passes, with those fixes.
