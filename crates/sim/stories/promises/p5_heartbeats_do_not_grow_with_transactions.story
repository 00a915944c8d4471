# About one message and one log entry a second renew 500 transactions.
500 fans: take 1 of seat/A#=gold &
advance 2s
count heartbeats entries at seat
advance 10s
count heartbeats entries at seat
---
fans: holds nothing [500 times]
seat: heartbeats +11
seat: entries +11
