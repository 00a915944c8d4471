# A watch never caught up on a slow link

**Found by** an independent check of the clients. With 6.4 MB to catch up and 0.5 Mbit/s to each node, a watch gave nothing in 180 s,
while the links carried 35 MB.

**Cause.** It asked every shard for a megabyte at once, gave each call up after the client's timeout, and asked again behind the abandoned
answers. Unlike other reads, the feed's pages were not cut to the link, and took no turns on it.

**Fix.** They now are, and do. That alone got the orders through in 40 s, with 7 MB on the links. But one large row, or many shards
behind one link, would still outlast any timeout. So a call of the feed has none: the router repeats it if it was lost, and only then.

Halving the page after each timeout was dropped on paper, since a page cannot be smaller than a row.

**Tests.** `the_feeds_pages_are_cut_to_a_slow_link_and_take_turns_on_it`, and `a_slow_answer_is_waited_for`.

**Cost.** A backlog of large rows begins with pages of 128 KiB, which grow while the link is free.
