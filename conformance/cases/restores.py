"""A cluster that has restored another's backup takes a timestamp only together with its cluster."""

from harness.remote import Client, fails
from harness.world import World, case


def restore(w: World) -> str:
    """Moves the case to a new cluster, with a backup of its first. Gives the name of that."""
    w.use_own_cluster("--shards", "2")
    w.db.put(w.key + "a", "ann")
    with w.db.snapshot() as then:
        old = str(then.call("cluster"))
    w.operator("backup", str(w.folder / "backup"))
    w.use_own_cluster("--shards", "2")
    with fails("invalid", saying="another cluster"):
        w.db.snapshot(at="1", cluster=old)
    w.operator("restore", str(w.folder / "backup"))
    return old


@case(slow=True)
def a_timestamp_needs_its_cluster_which_the_holder_of_a_snapshot_need_not_give(w: World) -> None:
    old, seat = restore(w), w.key + "a"
    # The two share a gateway, until `app` moves to one that has none of its snapshots.
    app, other = w.client(first := w.proxy(), w.gateway()), w.client()

    def expect_refused(db: Client, **cluster: str) -> None:
        with fails("too_old", saying="together with its `cluster`"):
            db.snapshot(at=at, **cluster)
        for name in {}, {"name": "copy"}:
            with fails("too_old", saying="together with its `cluster`"):
                db.watch(prefix=w.key, since=at, **cluster, **name)

    def expect_taken(db: Client, **cluster: str) -> None:
        with db.snapshot(at=at, **cluster) as then:
            assert then.get(seat) == "ann"
        assert db.watch(prefix=w.key, since=at, **cluster).values(1) == ["bob"]

    with app.snapshot() as now:
        at, new = now.call("timestamp"), now.call("cluster")
        other.put(seat, "bob")
        expect_refused(other)
        expect_refused(app, cluster=old)
        expect_taken(app)
    expect_refused(app)
    expect_taken(other, cluster=new)
    with fails("invalid", saying="leasehold status"):
        other.watch(prefix=w.key, since=at, cluster="production")
    with app.snapshot(at=at, cluster=new):
        first.close()
        expect_taken(app)
