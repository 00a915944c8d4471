# `backup --skip` refused a key that begins with a dash

**Found by** an independent check of the operator's tools.

**Cause.** The key was taken for a flag. Neither `--` nor `=` helps with a flag that has three values.

**Fix.** The three words after `--skip` are its values, whatever they look like.

**Not changed.** Every other key can follow `--` or `=`, as the manual now says. If `--prefix` took any word, an empty variable in `certs --prefix $P --read-only` would issue a certificate that can write.

**Test.** `the_keys_to_skip_may_begin_with_a_dash`.
