# Limited certificates

A seat-map service's certificate could delete an account and take a backup. Limits on keys are the easy half. Nothing here was
timed: an unlimited certificate pays a few branches for each call and reply.

## Calls that name a transaction and no key

A rollback ends anybody's transaction. A resolve commits its staged writes. A commit with no writes decides it, and a heartbeat keeps a
dead one's locks for ever. Transaction ids are no secret: a lock listing shows the holder of one's own key, and numbers are consecutive.

| Option | Why not |
|---|---|
| Store the owner in the primary's record | Secondaries and verdicts need it too, so three stored formats grow. A rollback of a transaction with no record has nothing to compare |
| Check the keys that the transaction holds on that shard | The primary does not know the keys on other shards, and a walk takes time in proportion to the locks |
| Bind a coordinator's id to the first connection that uses it | Each node would learn it anew after a restart, from whoever comes first |
| A hash of the prefixes in the coordinator's id | One gateway is one coordinator for many certificates. It would also take bits from the randomness that keeps coordinators apart |
| **A hash of the prefixes in the transaction's number** | Chosen |

The top 24 bits of the number are the scope. It needs no state, so it survives elections and restarts, and a token carries it to any
gateway. It follows the prefixes and not the certificate, so a renewed certificate can settle the old one's tokens. Unlimited
transactions have scope zero, and their numbers are as short on the wire as before. Limited ones take up to 10 bytes. Two sets of prefixes
share a scope with a chance of 1 in 16 million, and only the authority chooses prefixes. Within one scope, holders can end each other's
transactions, as they can overwrite each other's rows.

A pin names a coordinator and replaces its last one, so a limited holder could have released another's snapshot. The node files such
pins under a name mixed with the scope. `Status` and `Activity` replies listed the hottest keys, which was a leak with no key in the request.

## Where it is checked

Nodes check requests. That alone gave a bad error: a read-only client's commit is refused, the client cannot know that no copy got
through, its rollback is refused too, and the outcome is "unknown". So the coordinator checks operations before it sends anything.
That second check is also all that a gateway needs: it gives each call a client with the application's permissions, and has no rules
of its own. Both checks are exhaustive matches over the same few predicates. Within minutes they stopped the build twice, for a new
request and a new reply, and the request (`SkipPast`, which moves the oracle) did have to be refused.

An exhaustive match does not catch what travels as opaque bytes. A detached transaction saves its buffered writes that way, so a limited
holder could have saved a write to any key and had a gateway resume and commit it. A resume now checks all that it restores.

## Reloading

Checking every connection's chain after a new revocation list would cost a signature check for each, on the node's loop. Connections
with the same certificate share one credential instead. The reloading thread verifies each once, and sets a flag that the loop's sweep
reads. Expiry alone does not set it: all nodes often share one certificate, and would part at the same instant.

The expiry metric covers only the process's own certificate. One for callers' certificates would stay red after a renewal, since
connections keep the certificate that they began with. Those are logged.

## The client's cryptography

With rustls's `ring` feature on in the client, an application with rustls's default features had two providers, and rustls then panics
in `ClientConfig::builder()`.

| Option | Why not |
|---|---|
| A default feature that can be turned off | The default still breaks those applications |
| No provider unless the application names one | Breaks every application that uses TLS today, at run time |
| The `rustls-ring` crate | Exists only for rustls 0.24, which is not released |
| **The installed provider, else Graviola** | Chosen. It is a crate of its own, and so selects nothing |

Graviola does not run on older processors, where the client says to install a provider. The `leasehold` program installs ring, so nodes
run anywhere. The tests' clients use Graviola against those nodes.

## Checking new files

Each file used to be parsed by itself, so a well-formed certificate of another authority was taken up and cut every link. Now new
files must accept their own certificate, and old and new must accept each other's, since the peers may still have the old.

That alone would lock out a client that dials seldom: it reads its folder only then, and may find the last round of a change of
authority with none of those before. So a client skips the second check once a node has refused it.

rustls takes many revocation lists, but consults only the first with the issuer's name, and every authority of ours has the same
name. Passing all of them would have changed nothing. The list that includes the others is used, and without one the file is refused.
