# A restore under a client's certificate was refused only after it had written its marker

**Found by** an independent tester, a model, on 0.4.0. It ended the operator's running restore, or left an empty cluster marked as unfinished.

**Cause.** Only the nodes checked the role, at the first packed commit. The marker is an ordinary row.

**Fix.** The command checks its role first. A dry run needs none. It costs nothing.

**Why the tests missed it.** Their client restored an empty backup, which has no packed commit, and they expected that to succeed.

**Test.** `only_an_operator_moves_the_oracle_or_restores_and_any_client_backs_up_to_a_file`.
