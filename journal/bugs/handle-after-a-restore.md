# After a restore, a paid webhook was told that its handle was forged

**Found by** an independent tester, which is a model. A buyer paid, the region was lost, and a backup was restored into a new cluster. `resume` failed as `invalid`, for which the manual says to refuse the request. The buyer got neither the seat nor a refund.

**Cause.** Another cluster's handle was taken for a bad argument. So was its token, in the gateway.

**Fix.** `resume`, `extend`, `outcome` and `settle` fail as `too_old`: this cluster cannot say what became of the transaction, so look for its rows. Rust keeps the variant `ForeignToken`, whose kind is now `too_old`.

| Other answer | Why not |
|---|---|
| `rolled_back` | The backup may have the sale, and the webhook would refund a seat that was sold |
| A new kind | Webhooks that follow the table would not know it |
| `too_old` only for the cluster that was restored from | A backup of a restored cluster needs the whole ancestry, and `import` has none. A made-up handle gains nothing by it: one with this cluster's id is `too_old` as well |

**Test.** `another_clusters_handle_and_token_send_a_webhook_to_the_rows`.
