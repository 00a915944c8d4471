# The checkout examples charged a buyer and said "sold out"

**Found by** an independent tester, which is a model. Ann's gateway restarted during her payment, and Bob got the seat. Her next attempt returned "sold out", with no refund.

**Cause.** The Python and Rust examples took a sold seat to mean that no attempt had charged.

**Fix.** They commit the order as having no seat, and then refund under its idempotency key. A repeat of the order refunds again, so a crash between the two is made good.
To refund without that record would let a repeat get a seat that had come free, under a payment that is void.

TypeScript's `shop.ts` and the webhook and unknown-commit examples already say when to refund. Those for general admission make one attempt, and say "sold out" only before the payment. In `box_office.rs` each buyer has a seat of her own.

**Cost.** An order without a seat writes a row.

**Why the tests missed it.** They ran the examples without faults.

**Tests.** `test_checkout_refunds_a_buyer_who_loses_the_seat_while_she_pays`. Rust's `the_examples_do_what_they_say` checks only that such an order stays without a seat.
