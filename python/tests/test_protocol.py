"""Calls that this package never makes: those of the packages of 0.4, and wrong ones."""

from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from harness.servers import Cluster

import leasehold
from leasehold.v1 import gateway_pb2 as pb


class Raw:
    def __init__(self, channel: grpc.Channel) -> None:
        def method(shape: Any, name: str, request: Any, answer: Any) -> Any:
            return shape(f"/leasehold.v1.Gateway/{name}", request.SerializeToString, answer.FromString)

        self.transact = method(channel.stream_stream, "Transact", pb.Request, pb.Response)
        self.watch = method(channel.unary_stream, "Watch", pb.WatchRequest, pb.Commits)
        self.acknowledge = method(channel.unary_unary, "Acknowledge", pb.AcknowledgeRequest, pb.Acknowledged)
        self.subscribe = method(channel.unary_stream, "Subscribe", pb.Subscription, pb.Commits)
        self.advance = method(channel.unary_unary, "Advance", pb.AdvanceRequest, pb.Advanced)


@pytest.fixture
def raw(cluster: Cluster) -> Iterator[Raw]:
    with grpc.insecure_channel(cluster.gateway, [("grpc.enable_http_proxy", 0)]) as channel:
        yield Raw(channel)


def call(txn: leasehold.Transaction, request: pb.Request) -> pb.Rows:
    return leasehold._blocking._finish(txn._inner._call(request))[-1].rows


def test_a_consumer_of_0_4_repeats_its_own_stale_calls(db: leasehold.Client, raw: Raw, key: str) -> None:
    db.watch(prefix=key, name=key).close()
    for value in "ab":
        db.put(key, value)
    request = pb.WatchRequest(start=key.encode(), end=key[:-1].encode() + b"0", name=key, heard=0)
    [stale] = raw.watch(request)
    assert stale.stale and not stale.cursor
    request.heard = stale.heard
    stream = raw.watch(request)
    first = next(message for message in stream if message.commits)
    stream.cancel()
    assert first.commits[0].writes[0].value == b"a"

    db.watch(prefix=key, name=key, manual_ack=True).close()
    request.cursor, request.heard = first.commits[0].cursor, first.heard
    answer = raw.acknowledge(pb.AcknowledgeRequest(watch=request))
    assert answer.stale
    request.heard = answer.heard
    assert not raw.acknowledge(pb.AcknowledgeRequest(watch=request)).stale
    assert next(db.watch(prefix=key, name=key)).writes[0][1] == b"b"


def test_a_scan_of_0_4_is_told_where_to_go_on(db: leasehold.Client, key: str) -> None:
    keys = [f"{key}{index:04}".encode() for index in range(1030)]
    with db.transaction() as txn:
        for one in keys:
            txn.put(one, "")
        first = call(txn, pb.Request(scan=pb.Scan(start=keys[0], end=keys[-1], one_page=True)))
        second = call(txn, pb.Request(scan=pb.Scan(start=first.rest, end=keys[-1], one_page=True)))
    assert ([row.key for row in second.rows], second.HasField("rest")) == (keys[1024:-1], False)


def test_a_rollback_of_0_3_is_refused_and_ends_no_hold(db: leasehold.Client, raw: Raw, key: str) -> None:
    with db.transaction() as txn:
        txn.put(key, "ann")
        handle = txn.detach(600)
    requests = [pb.Request(options=pb.Options(resume_turn=1), resume=handle), pb.Request(rollback=pb.Empty())]
    *_, refusal = raw.transact(iter(requests))
    assert refusal.ended.kind == "invalid"
    db.resume(handle).commit()
    assert db.get(key) == b"ann"


def test_a_resume_that_no_gateway_gave_is_refused(raw: Raw) -> None:
    for resume in b"\xff", b"\x0a\x03abc":
        [refusal] = raw.subscribe(pb.Subscription(resume=resume))
        assert refusal.ended.kind == "invalid"
    for resume in b"", b"\xff", b"\x0a\x03abc":
        assert raw.advance(pb.AdvanceRequest(subscription=pb.Subscription(resume=resume))).error.kind == "invalid"


def test_a_wrong_mark_ends_the_transaction_and_a_wrong_page_does_not(db: leasehold.Client, key: str) -> None:
    mark = pb.ScanMark(id=1, open=pb.Scan(start=key.encode(), limit=0))
    with db.transaction() as txn:
        assert not call(txn, pb.Request(writes=[pb.Write(scan=mark)], next_page=1)).has_next_page
        with pytest.raises(leasehold.Invalid, match="no scan 1 is open"):
            call(txn, pb.Request(next_page=1))
        txn.put(key, "kept")
    for writes in [pb.Write(scan=mark)] * 2, [pb.Write(key=key.encode(), scan=mark)]:
        with pytest.raises(leasehold.Invalid, match="scan"), db.transaction() as txn:
            txn.put(key, "lost")
            call(txn, pb.Request(writes=writes, next_page=1))
    assert db.get(key) == b"kept"
