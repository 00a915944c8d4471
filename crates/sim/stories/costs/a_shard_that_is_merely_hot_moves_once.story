# Its node may have a slower processor, and only a change of leader can tell. The queue follows it.
own machines
overload seat1
advance 4s
resume seat1
overload seat2
advance 330s
leaders seat
---
seat: led by seat1, then seat2
