# The webhook examples never refunded a very late payment

**Found by** an independent tester, which is a model. A history window after the hold had lapsed, `resume` failed as `too_old`. The Python example passed that on, so the provider would repeat the webhook for ever. Rust's was the same.

**Cause.** They left out a row of the manual's table, and wrote nothing by which to tell a sale from a lapse.

**Fix.** The resumer writes a receipt. After `too_old` they refund unless that is there, as TypeScript's did.

**Cost.** A row for each sale.

**Why the tests missed it.** Their webhooks came at once.

**Test.** `test_a_webhook_that_comes_after_the_history_window_refunds_only_what_was_not_bought`.
