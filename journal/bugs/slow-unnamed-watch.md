# A slow watch without a name lost its history at a gateway's restart

**Found by** an independent check of the clients. With a window of 5 s, a connected Python consumer got 25 of 40 orders, and then `TooOld`. With a name it got all.

**Cause.** For a watch without a name, the gateway takes all that it has sent for handled. gRPC's buffers can hold any length of time of a small feed.

**Fix.** Python acknowledges such a watch under a random id, in the background and through any gateway. The gateway passes that on only if the cursor is over a quarter of the
window old, or 10 s, so a current watch still has no bookmark.

Acknowledging to the stream's own gateway was dropped on paper: an application that is busy with one commit does not see that gateway die.

**Test.** `test_a_slow_watch_without_a_name_keeps_the_history_after_its_cursor`. It now kills the gateway.

**Cost.** One call and one timestamp for each such watch every 10 s. A client in another language must make that call itself.
