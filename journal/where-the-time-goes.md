# Where the time goes at full size

**The question.** On 183 storage machines with 400 coordinators, how far is a checkout from the least time that these machines could need, and what takes the rest? How many shards suit them?
One machine cannot answer: its packets cost almost nothing, its 400 coordinators lack the cores, and it has no slowest machine among hundreds.
