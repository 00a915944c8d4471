# Goroutines that only compute cost a Go holder its lease

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

With `GOMAXPROCS=2`, 300 such goroutines cost a lease of 5 s, and 100 did not.

**Cause.** Only read. Go runs each for 10 ms in turn. A goroutine that the network wakes joins the end of that queue, and gRPC's writer yields once more before it flushes. Each wait is 1.5 s there, and an echo has several.

**Why no fix was built.** Go has no priorities, and a goroutine that is locked to a thread still waits its turn. Only a thread outside the runtime could echo in time, which takes cgo and a second HTTP/2 client. A writer that does not yield would save one wait, and move the limit.

**Test.** `TestALeaseIsRenewedBesideManyGoroutinesThatOnlyCompute` is expected to fail.
