# Traces from the gateway

## The problem

An application could see that a checkout was slow, but not whether it had waited for a lock, for the commit or for itself.

## Choices

None of the alternatives was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the `traceparent` travels | In `Options`, or as metadata for `Transact` | Metadata alone: one `Multiplex` has many transactions. |
| What is traced | Only what brings a sampled parent | The SDK's default traces everything without one, which on a sale night is every checkout. |
| A malformed `traceparent` | Ignored, as the standard says | An error: web servers pass on what a browser sent, and that must not fail a sale. |
| Who makes the spans | The gateway, around each request and its answer | A bridge from the Rust client's `tracing` spans: those have keys, know nothing of the stream's end, and would cost untraced transactions too. |
| Transport | OTLP over HTTP, from the SDK's own thread | Over gRPC it needs a tokio runtime, and the gateway's are busy with checkouts. |
| In the clients | An argument | Reading OpenTelemetry's current context would make both packages depend on it. |

## What it costs

`typescript/examples/rate.ts` with 128 buyers ran in turns without and with a `traceparent` on every checkout, through a gateway without full optimisation.
That took 76, 63 and 83 µs of the gateway for each without, and 88, 100 and 94 with. The collector got three spans for each checkout, at about 15,000 a second.

A first version lost a granted lock's wait: the gateway takes the token right afterwards, and that had become the "last call".
