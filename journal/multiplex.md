# Many transactions in one gRPC stream

## The problem

One Node process made 1,900 checkouts a second and one Python process 1,000, each bound by its own core. The goals were 3,000 and 2,000,
and 100 µs for each checkout in the gateway. Node's profile was flat, so no single function was to blame. But a checkout opened a gRPC
stream, and so paid for headers both ways, four messages and trailers. In Python each of those also crosses to gRPC's poller thread and back.

## Options

| Option | |
|---|---|
| Reuse a stream for one transaction after another | Not built. It saves the opening but none of the four messages. |
| Node's `http2` or a Python HTTP/2 library in place of gRPC | Not built. It does nothing for the gateway, and each client would keep a transport of its own. |
| One stream for many transactions, with all that waits in one message | Chosen. `Transact` stays for simple clients, and both run the same code in the gateway. |

Three things that HTTP/2 did for free had to be done again.

- **A refusal must end one transaction.** A gateway without room for a large message fails its gRPC stream, which would have taken everybody's locks. So requests go in fragments, in messages
  that always have room, and are counted for each transaction. Fragments also let a checkout pass an upload.
- **A stopping gateway turns only new gRPC streams away.** A flag in the responses was the first plan, but a proxy that drains cannot set it. The clients open a new stream four times a second instead.
  Under load a gateway then exits 0.2–0.4 s after SIGTERM.
- **A stream's headers said that it had been taken.** I thought that its first answer or ping would do. On a slow link the first answer can take seconds, and in 2 of 8 runs of that case the call was begun again
  and its megabyte sent twice. A few bytes now go ahead of each large message.

Answers are not cut into fragments. So on a slow link a large row delays the answers of transactions that began within the same quarter second. Their pings have a stream of their own.

## What each change gave

The checkout locks 1–4 seats and an account, and writes them and a 300-byte order. Three nodes, the gateway and the client shared 7 cores of a busy machine, with the data in memory.
Runs of 4 or 5 s took turns, and every commit was counted afterwards. Node and asyncio had 128 buyers, and threads 64.

| Client | A stream each: checkouts/s | Gateway, µs | All changes: checkouts/s | Gateway, µs |
|---|---|---|---|---|
| Node | 1,944, 1,780, 2,117 | 118–138 | 3,909, 4,803, 4,463 | 80–93 |
| asyncio | 1,007, 1,008, 1,025 | 183–197 | 3,092, 3,563, 3,535 | 112–125 |
| Threads | 647, 670, 686 | 227–254 | 1,301, 1,516, 1,678 | 143–181 |

A single buyer gains too, from 172 to 264 a second in Node and from 139 to 196 with asyncio, in one run each.

The smaller steps had 64 buyers, and the first two a gateway without full optimisation.

| Step | Before | After | Kept |
|---|---|---|---|
| No system call for a run id, no `WeakSet` for each transaction, no copy of a small call: asyncio | 1,978, 2,138 | 2,381, 2,356 | Yes |
| The same: threads | 970, 951 | 1,087, 1,104 | |
| Threads share the loop's wake-ups | 1,087, 1,104 | 1,148, 1,184 | Yes |
| Three more turns of the loop before each message, for larger batches: asyncio | 2,652, 3,050, 3,018 | 2,995, 2,870, 3,168 | No |
| The same: threads | 1,292, 1,224 | 1,174, 1,322 | |
| The gateway moves one timer and makes none for each step, in µs | 92, 100, 89 | 90, 100, 105 | No |

## What is still missed

**Python with threads stays under 2,000.** Its profile is 45% interpreter, 35% kernel, 6% gRPC and 5% protobuf. The same code costs 300 µs on one thread and 700–1,000 µs on 64,
since each call goes to the loop's thread and back. Pinned to one core it took 660 µs where it otherwise took 1,000, so a third is the GIL moving between cores. I suspected the benchmark's
own `os.urandom`, which gives the GIL up, but without it nothing changed. gRPC's blocking streams [were slower still](python-client.md).

**The gateway is under 100 µs only at about 4,000 a second.** Its profile there is 23% the Rust client, 15% kernel, 12% tokio, 10% the gateway's own code, 10% the allocator, and 2% gRPC.
At 2,400 a second the kernel has 26%, half of it for going to sleep and waking others. So what is left depends on how much each wake-up finds to do, and no longer on the protocol.
