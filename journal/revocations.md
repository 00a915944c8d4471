# Revocations that did not take

## The problem

Four scripts on real processes each let a revoked certificate write, after a `certs --revoke` that had exited with 0:

| Way | Cause |
|---|---|
| The record of revoked certificates lost entries | Raw text was appended, and the parser skips a section that does not begin its line |
| A gateway issued later let it in | New folders got no list |
| The wrong certificate was revoked | The name meant a folder, which a renewal overwrites |
| A gateway kept its connections to a revoked node | The Rust client read its folder only when it dialled, and never looked at an open connection again |

Reading for more of the kind found five: two revocations at once could lose one; an authority restored from a backup wrote a shorter
list; a certificate of another authority was "revoked" without effect; a process whose own certificate had expired, or whose
renewal was half copied, refused every new list; and a relative `--tls` path was lost when the process changed directory.

## Options

**Names.** Refusing when a folder's certificate has another name is the smallest fix, but leaves the old certificate impossible to
revoke, since its only copy is gone. So the authority keeps a copy of each, and collects those of earlier releases from the folders at
its next run. Where several valid ones share a name, revoking all could shut out the one in use, so it refuses and takes a path.

**Old folders.** Giving the list only to new folders passes the script. But the manual has `certs/node` copied to each new
machine, which is the same hole. So `--revoke` updates every folder beside the authority. The price: a folder that then has another
authority put first in its `ca.pem` needs that one's list too, and is refused until it has it. One test of the change of authority relied on
folders without lists, and now gives them both.

**Open connections.** Checking a flag on each read and write, as the gateway's own door does, leaves an idle connection open. A timer
for each link grows with the cluster. One task for each client reads the folder every second on a blocking thread, and wakes the links only if it
has changed. A link under TLS polls one more future each time it wakes, and allocates nothing. This was not timed.

A node's liveness connection to a revoked peer stays open until that peer closes it. It carries no bytes in either direction.
