# Ctrl-C in the first `up` left a folder that it refused

**Found by** an independent check of the operator's tools.

**Cause.** `up` caught signals only once the cluster served. One that came after `init`, and before `up` had recorded that, left nodes which belonged to a cluster in a folder that said there was none.

**Fix.** It catches them from the start, finishes starting, and then stops. SIGKILL at that moment still leaves such a folder, which has no rows and can be deleted.

**Test.** `the_first_up_leaves_a_usable_folder_when_it_is_interrupted`.

**Cost.** Ctrl-C during a start takes effect when the start has ended or failed.
