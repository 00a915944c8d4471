# About one message and one log entry a second renew 500 transactions.
500 fans: take 1 of seat/A#=gold &
advance 2s
count heartbeats entries at seat
advance 10s
count heartbeats entries at seat under 15
---
fans: holds nothing [500 times]
seat: under 15 heartbeats
seat: under 15 entries
