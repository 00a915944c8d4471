# A thousand nodes

**The question.** Does a cluster of a thousand nodes start, serve a sale night, and come through a killed meta leader, a lost zone and a restart of everything? What grows with the number of nodes?
One machine cannot answer: 950 processes there never served, for want of cores.

**A thousand machines could not be had.** The pool lent 500 at most, so most of them ran two or three nodes, with a core for each.
