# Open: two late replacements of a congested leader

Each was seen once in 10,000 `sick` seeds. Neither gave a wrong answer. Both have an expected-to-fail test in `crates/sim/tests/congestion.rs`.

**Both followers were congested earlier.** The leader complained for 1.5 s, until its fault ended, and neither follower tried
its link. Each had lost office twice for congestion in the 15 s before. `Penalty::reluctance` keeps such a node from standing,
since a load that fills any link would otherwise pass the group round for ever. It does not tell that from links that fail in
turn. A trial that passes with a wider margin could overrule it. That needs measuring on full links first.

**A child's follower is born late.** The link filled 3 ms after a split, so one follower was born 0.3 s late. A leader names no
successor until both followers have said that they would vote (`could_win`), and its complaint then crosses the same link. The
election ended 0.75 s after the fault, where 0.7 s is promised. The child could start with the parent's last acknowledgements.

**The queue fills at a stroke, drains and fills again.** One of 5,000 later `sick` seeds showed this third kind, which has no test. No complaint arrived from the first
burst, probably since the leader took it for a cut. It was replaced 0.8 s after that burst began.
