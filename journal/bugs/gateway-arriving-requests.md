# A request that was still arriving did not count against a gateway's memory

**Found by** reading. With `--memory-mib 64`, 60 streams that each sent 15 MiB at once took a gateway to 1,087 MiB.

**Cause.** gRPC gathers a whole message, of up to 16 MiB for each stream, before the gateway sees it and counts it.

**Fix.** A layer under gRPC counts the bytes of each stream's unfinished message beyond 64 KiB, and fails the stream if they do not fit. The same load then peaked at 229 MiB, with the same four transactions taken.
It does not wait for room, since a stream that is left unread [holds up the others' echoes](../gateway-liveness.md#streams-that-were-left-unread).

**Tests.** `test_a_request_counts_against_the_memory_while_it_arrives` and `only_the_message_that_is_not_yet_whole_counts_wherever_the_frames_end`.

**Cost.** One more allocation for each stream. Not timed.

What an open transaction keeps of its calls was [counted later](gateway-past-calls.md).
