# A new authority's revocation had no effect

**Found by** an independent tester (a model), who changed the authority as the manual said. The old one had never revoked anything. Nodes refused the new one's list, so its revoked certificate went on writing, and a restarted node exited.

**Cause.** An earlier authority without a list looks like a list that was overwritten, and is refused. The manual gave that very order.

**Fix.** A running process knows what it had, so it takes up any list that lets nobody in again, and logs that its folder would not start. A process that starts still cannot tell, and refuses. The manual now gives the order that it accepts.

**Test.** `a_new_authority_revokes_although_the_old_one_never_has`. The earlier tests gave both authorities a list, or neither.
