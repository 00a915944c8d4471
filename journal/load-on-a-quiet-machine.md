# Scenes that need a quiet machine

**The question.** Three scenes have failed, or could not be judged, only on 8 cores that many builds shared: a node's return on narrow links, a last follower that is 0.4 s late, and a hot row after a burst.
Do they fail on a machine that carries their load, and why? One machine of 16 cores can tell.

**The answer.** [The returning node](bugs/catching-up-fills-the-link.md#open) fails now and then. [The late follower](bugs/late-followers-still-cost-refusals.md#at-04-s-and-more) failed every time, for four causes in the store and one in TCP.
The hot row was not run, since its load has to be compiled there. It took 6 core-hours. Most runs were of a build with `opt-level = 1`.
