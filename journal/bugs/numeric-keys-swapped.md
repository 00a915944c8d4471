# TypeScript's `lockIf` swapped the values of numeric keys

**Found by** an independent tester, a model. `const [payer, payee] = await txn.lockIf({[from]: ANY, [to]: ANY})` with the keys "1002" and "1001" gave each the other's balance, so a transfer overdrew.

**Cause.** An object lists the keys that are array indices first, and ascending. The answer goes by position. `skipLocked` lost its order of preference in the same way.

**Fix.** The order is gone before the client sees the object, so both calls refuse one with several keys of which one is an array index. `lockFirst` still takes it, since the order within a group means nothing.
An iterable that is neither a `Map`, a `Set` nor an array is refused too: its entries are not its properties, so it could pass for no expectations at all.

Python had a relative: `lock({seat: ABSENT})` took the mapping for its keys, and locked a sold seat. It now refuses a mapping, as TypeScript does. Honouring the values would have misread `lock(new_values)`.

**Why the tests missed it.** Every test's keys had a prefix, and the conformance driver passes only `Map`s and lists.

**Tests.** "an object is refused where it has lost an order that counts, or hides its keys" and `test_lock_does_not_drop_expectations`. `answers_are_in_the_order_asked` is for other clients, and these two passed it before.

**Cost.** A program that gave such an object and ignored the values must change to a `Map` as well.
