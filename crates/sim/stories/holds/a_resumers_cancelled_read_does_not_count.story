ann: get order/7
ann: scan account
ann: lock seat/A1
ann: detach 5m
support: put order/7 cancelled
support: put account/ann closed
support: commit
---
ann: reads order/7=free
ann: reads nothing
ann: holds seat/A1=free
ann: detached
support: committed

# Each answer is on its way to the webhook when it gives the call up. So it has seen nothing.
hook: resume ann
hook: cancel at answer
hook: get order/7
hook: put order/7 paid
hook: commit
hook: resume ann
hook: cancel at answer
hook: scan account
hook: put account/ann charged
hook: commit
---
hook: resumed
hook: may not write order/7 unseen
hook: resumed
hook: may not write account/ann unseen

# Nor does the read count for a later resumer.
hook: resume ann
hook: cancel at answer
hook: reverse order
hook: detach 5m
late: resume hook
late: put order/7 paid
late: commit
---
hook: resumed
hook: detached
late: resumed
late: may not write order/7 unseen

# One that was heard does, whatever is cancelled after it.
late: resume hook
late: get order/7
late: cancel at answer
late: get order/7 order/8
late: put order/7 paid
late: commit
---
late: resumed
late: reads order/7=cancelled
late: committed

