# Go and Java clients

## The problem

A payments company's services are in Go and Java, and only Rust, Python and TypeScript had clients. The aim was each on the [small profile](small-profile.md), in about 1,500 lines, at 10,000 checkouts a second from one process.

## Is a stream for each transaction enough?

Yes. `Multiplex` doubles the rate of Python and Node, and was not built here. The `rate` examples ran in turn, with TLS, and counted every commit afterwards.
Each shared 16 cores with the gateway and three nodes, whose data was in memory, on a machine with a load of 70 to 95. So these are floors.

| Client | Buyers | Checkouts a second, in three runs | p99, ms |
|---|---|---|---|
| Go | 256 | 9,751, 9,146, 8,861 | 51–55 |
| Go | 1,024 | 21,064, 16,252, 18,794 | 98–125 |
| Java 17, platform threads | 256 | 15,770, 11,921, 14,841 | 33–41 |
| Java 25, virtual threads | 256 | 15,492, 11,905, 11,629 | 34–44 |
| Java 25, virtual threads | 1,024 | 18,940, 20,838, 26,104 | 69–116 |
| Go, each holding for 1.2 s | 15,000 | 9,723, 9,657, 9,571 | 435–656 |
| Java 25, each holding for 1.2 s | 15,000 | 10,035, 8,417, 10,298 | 411–1,350 |

- Go took 215–245 µs of processor time for a checkout, and 360–410 with a hold, which adds a ping and an echo each second. Java took 340–520, and 560–625 with a hold, compiling included.
- Java's figures follow a warm-up of the same length, which ran at 35–80% of the rate, with a p99 of up to 3 s.
- With holds, 12,500 a second were offered, on about 235 connections. Half as many buyers had a p99 of 96 ms. Whether the shared cores or the gateway's four threads, each about 60% busy, made the tail was not found out.
- A wrong guess: that Go at 256 buyers was held back by having only four connections. With 32 or 16 streams to a connection in place of 64, it made 8,665–10,112 and 9,445–9,521, against 9,026–10,150. More buyers doubled it, so it was waiting for answers.
  Why Java is faster with few buyers is not known.

Under faults, 300 buyers in each of a Go and a Java process held seats for 0.4 s, for 100 s. Three gateways were in turn killed, paused for 12 s and stopped, and a node was paused four times.
No checkout failed, and the accounts counted exactly the 52,454 and 59,541 that were acknowledged. A paused gateway cost its open transactions the timeout of 10 s.

## Size

The aim was missed. Go has about 2,400 lines of code and Java 2,500, or 3,150 and 3,550 with comments, blank lines and imports. TypeScript has 3,000 in all, with both optional parts.
The stream and its lease take only about 200 lines. The rest is what the profile still asks for: a pool of connections, TLS that reloads and names its mistakes, the ways in which a transaction can end, and watches.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How a Go transaction ends | Only as a function's block | `Begin` with `defer Rollback()`. That habit would end a paid hold after any error of its resumer, and a forgotten transaction would be renewed for ever. |
| How a Java one ends | `close` gives back, and only `commit` commits | Committing in `close`, which cannot see the exception |
| A cancelled commit | Ask `Finish` for a second, and then fail as unknown | Returning the context's error, which callers take for a rollback. Or asking for the whole timeout, as TypeScript does, which breaks a Go caller's deadline by 10 s. |
| Who echoes in Go | A goroutine that reads and one that writes | Echoing from the reader: `Send` blocks behind a large write, and the stream would seem silent |
| Who echoes in Java | The connection's event loop, which owns all of a stream's state | A lock shared with the caller. A virtual thread that is next in line for it, and has no carrier, would stop the echoes of every transaction on that loop. |
| A pause for garbage collection | Timeouts count at most 200 ms for each look at the clock, and leases count all of it | Plain timers, which fire before the answers that have waited are read |
| Cuts that lose packets | `TCP_RTO_MAX_MS` at an eighth of the client's lease, and at least 1 s | `KeepAlive`'s second connection. With packets really dropped for 9.5 s of a 12 s lease, both clients then committed. |
| Setting that in Java | In a factory of sockets | Netty's channel option, whose refusal by an older kernel fails the connection |
| Renewed certificates | New transactions move to new connections, once those work | Using the files only for later dials: revoking the old certificate would then end every open transaction |
| Go's module path | A reserved host name, which git maps to any URL | A public one, which a stranger could take |

## What the protocol's page had wrong

- It doubled the time of each try of `Finish`. By that rule the tries begin at 0, 2, 6, 14 and 30 s, so a cut of 21 s outlasts a timeout of 28 s, which the suite forbids.
- It did not say that `stalled` can come with `ended`. Go's first watch therefore never told of a gateway that was cut off.
- It timed a watch's silence from each read. A loop with a short deadline, which is Go's habit, then never left a paused gateway.

## CI

Of 1,405 s, about 900 were `cargo test`'s programs one after another, 250 builds, and 130 the clients. Go's check takes about 150 s and Java's 180, mostly waiting, and their linters a minute or two on a new machine.
To pay for that, the simulator's and the state machines' tests (about 195 s), the next format's build (60 s) and the new linters now run beside the other tests, in Linux's idle scheduling class.
Running the tests of real clusters several at a time would save more, but they judge deadlines.
