"""Work that begins again, while its earlier attempt still holds rows under a lease of ten minutes."""

from typing import Any

import grpc
import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, eventually

import leasehold
from leasehold._stream import Stream
from leasehold.v1 import gateway_pb2 as pb


def test_finish_gives_the_same_answer_each_time_and_refuses_nonsense(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def finish(txn: leasehold.Transaction, call: str) -> object:
        request = pb.FinishRequest(token=txn.token(), resumed=txn._inner._link.resumed, **{call: pb.Empty()})
        first, again = ask(request), ask(request)
        for answer in first, again:
            # The hold's time runs down between the two.
            assert (540_000 < answer.left_ms <= 600_000) if answer.handle else answer.left_ms == 0
            answer.ClearField("left_ms")
        assert first == again
        return first.error.kind or first.handle or first.committed.timestamp or first.WhichOneof("kind")

    def buyer(seat: str) -> leasehold.Transaction:
        (txn := db.transaction()).lock([f"{key}{seat}/{row}" for row in range(8)])
        return txn

    with grpc.insecure_channel(cluster.gateway) as channel:
        method = "/leasehold.v1.Gateway/Finish"
        ask: Any = channel.unary_unary(method, pb.FinishRequest.SerializeToString, pb.Response.FromString)
        calls = ["commit", "rollback", "give_back", "detach"]
        at = (committed := buyer("sold")).commit()
        assert [finish(committed, call) for call in calls] == [at, "committed", "committed", "committed"]
        unsent = buyer("open")
        assert [finish(unsent, call) for call in calls] == ["rolled_back", "done", "done", "rolled_back"]
        handle = (detached := db.resume(buyer("hold").detach(600))).detach(600)
        assert [finish(detached, call) for call in calls] == ["detached", "detached", "detached", handle]
        resumer = db.resume(handle)
        assert [finish(resumer, call) for call in ("commit", "detach", "give_back")] == [*["unavailable"] * 2, "done"]
        assert len(db.held(prefix=key + "hold")) == 8
        assert finish(resumer, "rollback") == "done"
        eventually(lambda: db.held(prefix=key + "hold") == [])

        for wrong in (
            pb.FinishRequest(token="x", commit=pb.Empty()),
            pb.FinishRequest(token=unsent.token()),
            pb.FinishRequest(token=resumer.token(), rollback=pb.Empty()),
        ):
            with pytest.raises(grpc.RpcError) as refused:
                ask(wrong)
            assert refused.value.code() is grpc.StatusCode.INVALID_ARGUMENT


@pytest.mark.parametrize("wrong", ["state", "token", "late", "committed"])
def test_a_rerun_that_is_wrong_lets_no_work_run(cluster: Cluster, db: leasehold.Client, key: str, wrong: str) -> None:
    with db.transaction() as done:
        done.lock([key])
    rerun = {"state": pb.Rerun(state=b"\x01\x05"), "token": pb.Rerun(token="x"), "late": pb.Rerun()}
    requests = [pb.Request(start_ts=pb.Empty())] * (wrong == "late")
    requests.append(pb.Request(rerun=rerun.get(wrong, pb.Rerun(token=done.token()))))
    with grpc.insecure_channel(cluster.gateway) as channel:
        method = "/leasehold.v1.Gateway/Transact"
        transact: Any = channel.stream_stream(method, pb.Request.SerializeToString, pb.Response.FromString)
        last = list(transact(iter(requests)))[-1]
    assert (last.ended.kind or last.error.kind) == ("committed" if wrong == "committed" else "invalid")


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
def test_run_is_not_turned_away_by_a_first_call_that_was_answered_unavailable(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The call runs, but its answer is an error, and the gateway never hears that it should release the row."""
    held = list[bool]()
    exchange = Stream.exchange

    async def fail(stream: Stream, *arguments: Any) -> list[pb.Response]:
        monkeypatch.setattr(Stream, "exchange", exchange)
        await exchange(stream, *arguments)
        proxy.stick()
        return [pb.Response(error=pb.Error(kind="unavailable", transient=True))]

    def buy(txn: leasehold.Transaction) -> object:
        held.append(bool(cluster.locks(key)))
        if len(held) == 1:
            monkeypatch.setattr(Stream, "exchange", fail)
        if call == "skip_locked":
            return txn.skip_locked([key], 1)
        return txn.take(key, 1) if call == "take" else txn.lock([key], wait=0)

    db.put(key, "1")
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=600, timeout=60) as app:
        assert app.run(buy) == {"take": None, "lock": [b"1"], "skip_locked": [(key.encode(), b"1")]}[call]
    assert (held, db.get(key)) == ([False, True], b"0" if call == "take" else b"1")
