# I/O threads and one ranking on the small fleet

**The questions.** One machine cannot answer them, since its packets cost almost nothing and no host takes its time.

1. What rate do twelve machines of 4 cores hold with none refused, now that every machine leads and sockets have threads? 0.4.1 holds 40,000 a second, and the goal is 80,000.
2. Is the customer's own shape, with one shard for three machines, no worse than with 0.4.1? Do followers' buckets still pay there?
3. Is anybody refused at 30,000 a second while a zone is cut off? 0.4.1 refused 46,000.
