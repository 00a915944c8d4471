# An empty node joined an earlier cluster

**Found by** an independent check of the operator's tools. A machine of a cluster that had been given up came back. When a disk of the new cluster was replaced, its node joined the old one, and never refilled.

**Cause.** An empty node joined whoever offered it a map first.

**Fix.** It joins a cluster at once if that has leaders, or has named it as a founder. It joins one without leaders only after a second, and only while no other cluster dials it.
Refusing those altogether would break the repair from one good disk, which looks just the same. `status` now names the other cluster, and the cure.

**Left.** If the earlier cluster still has leaders too, the first offer wins. Two clusters that serve and list one address look alike to an empty disk. This fix has since [been replaced](../told-cluster.md).

**Test.** `an_empty_node_rejoins_its_cluster_though_a_machine_of_an_earlier_one_dials_it`.

**Cost.** A node that is needed for a repair joins up to about a second later.
