# Choices in the command line

## `status` and `locks` do not use the client

The client's job is to hide failures: it looks for a leader until its timeout. An operator wants the failure itself, at
once. So these commands open a plain connection to each node, one thread each, and work out leaders from what the nodes say.

`locks` asks each shard for its first 1,000 locks, merges them, and then asks the primaries for those holders' leases. With
150,000 transactions open on 12 shards, on a heavily loaded machine, it took 0.17, 0.09 and 0.10 s, and 0.65 s to list 100,000.

## A script cannot see its errors

The obvious shell goes on after an error. Fed `begin`, `put a 1`, `ptu b 2`, `commit` from a pipe, it commits half a
transfer. And if `begin` fails, each `put` after it commits by itself.

PostgreSQL's answer is that any error ends the transaction. That is too strong here: a program that drives the shell should be
able to try a lock again after a timeout. So only bad input spoils the transaction, and only from a pipe. A person at a
terminal sees the error and types the line again.

## One spelling

A `--hex` flag or base64 in JSON would give each value two or three spellings. Backslash escapes everywhere mean that any output
can be pasted back. The price is that a backslash must be doubled, and that JSON readers see the escapes and not the raw text. An
unknown escape is an error, so `C:\dir` is refused. `C:\new` is not, since `\n` is an escape. `--file` and `--raw` are exact.

## Backup reads shards, not the key order

A merged scan would give a sorted file, which nothing needs, and would ask every shard for every page. The backup reads four
shards at a time at one pinned timestamp. Restore goes through ordinary transactions, so it needs no knowledge of either
cluster's layout, and reads the file twice so that damage is found before the first write.

On the same loaded machine, 1,165,855 small rows (39 MB) were saved in 0.55 s and restored in 4.7 s. One of three nodes was
killed during the restore, and full scans of the two clusters had the same checksum. Nothing larger has been tried.

## The demo's victims are real

The client can freeze a transaction for tests, and that would have been less code. But the demo is there to convince. Its
cut-off buyer and its zombie are `leasehold shell` processes behind TCP proxies, stopped by dropping bytes and by SIGSTOP.

## Input as people type it

A sample script, saved again in twelve ways, ran wrongly in one: with lines that end in CR alone, a leading comment
swallowed the whole script, with exit code 0. Looking for the kind rather than the file found three more ways to lose a
statement: `help` took any arguments, a terminal's bracketed paste arrives as one entry of several lines, and rustyline
drops what was typed ahead unless its `buffer-redux` feature is on. Terminal and pipe now share one line splitter. The same
eleven variants of each PEM file already loaded.

Addresses had two parsers and five flags with none. With clap's `value_delimiter` an item's parser can trim, but cannot
drop the empty item after a last comma, so a list has its own parser and the flag's field is a list of lists. humantime
reads `10M` as ten months, which `--history` accepted.

`restore` checks every byte before it writes any, so it needs the backup twice. Loading a pipe as it comes would give that
up, so a pipe is copied to a temporary file first.

## A pipe's lines come in batches

The shell asked its reading thread for each line, which put both threads to sleep once a line. It now takes all the whole lines
that have arrived. For 100,000 `put`s in one transaction, from a file, the process slept about 200,000 times in 8952d13, and
about 220 times now. On a busy machine of 32 cores three alternating runs took 6.6-7.3 s and 0.38-0.43 s. It was not timed on a quiet one.

## A mistyped `begin`

A script that starts with `BEGIN;`, as somebody used to SQL writes it, had that line refused and then committed its writes one by one. Refusing all writes after any unreadable
line would be safest, but a program that drives the shell may send a bad line and go on, which works in every release. Accepting a `;` would cover one spelling only, and change what `put a 1;` writes.
So an unreadable line counts as a failed `begin` if its first word is within one edit of `begin`, `start` or `resume`. A worse typing error still gets past that.
