# Four planted bugs were no longer caught

**Found by** the last run of all planted bugs. Later fixes had hidden each from its story, and no fault of the product was behind it.

| Planted bug | Hidden by | Now |
|---|---|---|
| `silent_shard_loses_its_verdicts`, `unreported_shard_loses_its_verdicts` | [The window stays behind](pins-in-a-long-cut.md) while a shard is away | Two more stories wait until it has passed the verdict |
| `absent_shard_loses_its_holds_snapshots` | The same | It is planted in both places that prevent it |
| `oracle_only_through_meta` | [Clients carry timestamps](shard-cut-from-meta.md) | One more story cuts the client off too |
