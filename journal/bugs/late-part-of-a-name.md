# A part of a named consumer that started late missed commits

**Found by** an independent check of the clients. Part 1 of 2 had run, twenty orders committed, and then part 2 started for the first time. The two got eleven, and no error.
A certificate with other limits could also take a part that had not yet started.

**Cause.** Each part was a consumer of its own. Only the number of parts was compared with the others of its name.

**Fix.** A name remembers where its first part began. A new part begins there too, or fails as too old if that history has gone. The range and the owner are the name's.

**Not chosen.** The first part could make bookmarks for all. But a program that gives each part a name of its own would then leave bookmarks that nobody moves, and a day's history on every disk.

**Tests.** `a_part_that_starts_late_begins_where_its_name_did_or_is_told_that_it_cannot` and `a_part_that_has_not_started_belongs_to_the_range_and_the_owner_of_its_name`.

**Cost.** A part that first starts more than a history window after the others needs `since`.

## Commits just after the first part's opening

**Found by** a second independent check of the clients, with no fault. In 21 of 90 rounds the late part missed an order that had committed just after the first part's `watch` returned.

**Cause.** A primary that has not been read at a timestamp may still commit below it. The first part read only its own primaries.

**Fix.** A part whose bookmark has not moved yet reads all primaries before `watch` returns. That also covers a first opening that failed halfway.

**Test.** `a_part_that_starts_late_has_the_commits_that_followed_the_first_parts_opening`. My first version passed without the fix: it had one node and one client, and committed in turn.

**Cost.** Such an opening makes one call to every shard, and fails as unavailable while one has no majority.
