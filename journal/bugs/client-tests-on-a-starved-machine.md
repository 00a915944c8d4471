# Two client tests failed once on a starved machine, and stay unexplained

Both failed in one CI run, at a load average of about 240 on 32 cores. Neither was reproduced, and no client was changed.

**`watches.watches_that_open_together_share_their_calls_and_cost_no_lease`, in TypeScript.** All 200 watches had opened. The driver then took 5.3 s to acknowledge a command that needs no gateway, so its lease of 5 s rightly expired.
It probably got no processor. Beside 100 busy loops on 8 cores, six runs passed, and their event loops stood still for up to 2.1 s while using at most 0.2 s of processor time.

**Python's `test_it_works[signal_handlers]`** did not end within 60 s, and left no stack. About 740 runs on starved cores passed, and the slowest took about 12 s. So slowness may not explain it, and a rare hang is not ruled out.
A nested call at each of the 487 bytecode steps of a `get`, as a handler would make it, ended every time. So no lock of the client's is held across one. The test makes about 400 calls in a row, and times out if each takes 150 ms.
It also never ends if a handler's call fails inside a finalizer, where Python drops the error, since only the handler sets the next timer. A host that times out now leaves the stacks of its threads in the failure.

**The checks that run side by side are unlikely to be the cause.** The suite in TypeScript, with 24 jobs, used 3.0 cores on average for 81 s. The other languages were not measured.

## Two more, at a load of 240

Both causes are from reading. Neither failure has been repeated.

- `a_gateway_dies_with_the_answer_to_a_commit` expected `unknown`, and the commit succeeded, which was true. The only way that I can see is that another case got the closed proxy's port, and led the client to a gateway of the same cluster. A closed proxy now keeps its port.
- `test_a_watch_keeps_moving_while_all_its_gateways_are_cut_off` expected a watch to leave its gateway in the very message that reports the stall. If the first gateway's message is late, the report comes before the second has had its time. It now requires a move between any two reports.
