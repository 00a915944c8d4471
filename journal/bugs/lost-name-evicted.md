# A lost consumer's name made room for a new one

**Found by** reading. With 4,096 names, a new one took the place of one whose history had been given up. That consumer then began at the present, with no error.

A name now stays until it is dropped, and the new one is refused with that advice.

Test: `a_lost_name_is_not_forgotten_to_make_room`. The cost is that operators must drop lost names before they reach the limit.
