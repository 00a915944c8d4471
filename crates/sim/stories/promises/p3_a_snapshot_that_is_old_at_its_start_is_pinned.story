# Cat goes back to a moment that is about to leave the window.
history 60s
ann: get account/shop
ann: rollback
bob: put account/shop 10
bob: commit
advance 55s
cat: begin as of ann
20 times: cat: get account/shop; advance 1s
---
ann: reads account/shop=free
ann: rolled back
bob: committed
cat: reads account/shop=free [20 times]
