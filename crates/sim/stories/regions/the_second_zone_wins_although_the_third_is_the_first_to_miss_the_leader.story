regions 70ms 12ms 70ms led:z0,z1
advance 3s
cut z0
watch seat for 5s gaps under 300ms
leaders seat
leaders account
leaders order
---
seat: leaderless for under 300ms
seat: led by seat1, then seat2
account: led by account1, then account2
order: led by order1, then order2
