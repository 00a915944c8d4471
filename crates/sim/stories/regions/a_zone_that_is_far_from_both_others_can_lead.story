# Distance is neither slowness nor congestion, and a transfer has time for it.
regions 12ms 95ms 95ms led:z2,z0 clients:z2
advance 3s
40 times: ann: put seat/A1 ann; ann: commit; advance 500ms
leaders seat
leaders meta
---
ann: committed [40 times]
seat: led by seat1, then seat3
meta: led by meta1, then meta3
