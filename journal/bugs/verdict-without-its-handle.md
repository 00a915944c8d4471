# A handle whose basket was never bought was told `committed`

**Found by** two independent testers, which are models, on real processes.

**How it showed.** A resumer added a seat and saved `next_handle`, and its gateway died before the detach. The old handle bought the first seat. From then on `next_handle` was told `committed` too, although its seat was unsold.
And after 17 changes of a basket, its first handle failed as `invalid`, for which a webhook refuses the request as forged.

**Cause.** A hold knew its handles by a list of the last 16 that it had replaced. Its verdict kept the secret only if that list had any, and otherwise answered to every secret.

**Fix.** Every hold's verdict keeps the secret of its last detach, and any other secret is `replaced`, before the end and after it. A handle's checksum still tells a damaged one.
It does not wait for `finalize`. Both builds read both kinds of verdict, and nothing compares replicas' bytes, so a replica of 0.5.0 merely answers as it did. The list is still written, for such a replica.

**Cost.** 16 bytes in the verdict of each hold, for the history window. A guessed secret is now `replaced`, and not `invalid`.

**Tests.** The stories `p2_a_handle_whose_detach_never_happened_is_not_told_of_a_commit` and `a_first_handle_is_replaced_however_often_its_basket_changes`.
The seeds had used only handles that a detach had returned. The shape `publishing` now draws others, and judges every answer to a replaced one.
