"""Usage: driver.py threads|asyncio. Lets the conformance suite use this package (conformance/README.md).

Each request has a thread. With asyncio, that hands the call to the event loop.
"""

import asyncio
import concurrent.futures
import ctypes
import dataclasses
import datetime
import enum
import inspect
import itertools
import json
import sys
import threading
import time
import traceback
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from typing import Any

import leasehold

IS_ASYNC = sys.argv[1] != "threads"
KINDS: dict[type, str] = {error: kind for kind, error in leasehold.errors._KINDS.items()}
KINDS |= {leasehold.CommitUnknown: "unknown", TimeoutError: "cancelled", ZeroDivisionError: "application"}
POSITIONAL = ["gateways", "key", "keys", "expected", "groups", "value", "amount", "handle", "token"]

loop, names, writing = asyncio.new_event_loop(), map(str, itertools.count()), threading.Lock()
objects: dict[str | None, Any] = {None: leasehold.aio if IS_ASYNC else leasehold}
endings: dict[str, concurrent.futures.Future[None]] = {}
errors: dict[object, BaseException] = {}
buffers: list[bytearray] = []
given_up: set[object] = set()
"""Their work is to count as the one that has done that."""
plans: dict[object, str] = {}


def say(**message: object) -> None:
    line = json.dumps(message, default=to_json)
    with writing:
        print(line, flush=True)


def to_json(value: Any) -> object:
    if isinstance(value, bytes):
        return value.decode("latin-1")
    if isinstance(value, enum.Enum):
        return value.name.lower()
    if isinstance(value, leasehold.Committed):
        return dataclasses.asdict(value) | {"commit_ts": str(value.commit_ts)}
    if isinstance(value, leasehold.NamedSnapshot):
        return {"name": value.name, "timestamp": str(value.timestamp), "left_ms": 1000 * value.left, "lost": value.lost}
    if isinstance(value, leasehold.FoundHold):
        return dataclasses.asdict(value) | {"left_ms": 1000 * value.left}
    if isinstance(value, leasehold.Waited):
        return dataclasses.asdict(value) | {"ms": round(1000 * value.seconds)}
    objects[name := next(names)] = value
    return name


def from_json(name: str, value: Any) -> Any:
    match name:
        case "key" | "value":
            buffers.append(buffer := bytearray(value, "latin-1"))
            return buffer
        case "start" | "end" | "prefix":
            return value.encode("latin-1")
        case "keys":
            return [key.encode("latin-1") for key in value]
        case "expected" if all(expected is True for _, expected in value):
            return [key.encode("latin-1") for key, _ in value]
        case "expected":
            special = {True: leasehold.ANY, False: leasehold.ABSENT}
            return {key.encode("latin-1"): special.get(one) or one.encode("latin-1") for key, one in value}
        case "publish":
            return dict(from_json("keys", row) for row in value)
        case "groups":
            return [from_json("expected", group) for group in value]
        case "amount":
            return int(value)
        case "since" | "at" if value.isdecimal():
            return int(value)
        case "at" if value.endswith("+00:00"):
            return datetime.datetime.fromisoformat(value)
    return value / 1000 if name.endswith("_ms") else value


def finish(call: Callable[[], Any], cancel_after: float | None = None) -> Any:
    async def on_the_loop() -> Any:
        async with asyncio.timeout(cancel_after):
            return await result if inspect.isawaitable(result := call()) else result

    return asyncio.run_coroutine_threadsafe(on_the_loop(), loop).result() if IS_ASYNC else call()


async def follow(plan: str, rollback: Coroutine[None, None, None]) -> None:
    async def watch(seconds: float) -> None:
        await asyncio.sleep(seconds)
        await rollback

    match plan:
        case "awaited_later":
            await asyncio.sleep(0.05)
            await rollback
        case "second_handler":
            await asyncio.shield(rollback)
        case "with_timeout":
            await asyncio.wait_for(rollback, 600)
        case "beside_another":
            await asyncio.gather(rollback, asyncio.sleep(0.05))
        case "task":
            await asyncio.wait([asyncio.create_task(watch(0.05))])
        case "timer":
            fired = asyncio.Event()
            loop.call_later(0.05, lambda: loop.create_task(rollback).add_done_callback(lambda _: fired.set()))
            await fired.wait()
        case _:
            armed = loop.create_task(watch(600)) if "task" in plan else loop.call_later(600, loop.create_task, rollback)
            await asyncio.sleep(0.05)
            armed.cancel()
            rollback.close()


def block(number: int, db: Any, call: str, options: dict[str, Any]) -> Any:
    def work(txn: Any) -> Any:
        endings[name := str(to_json(txn))] = ending = concurrent.futures.Future[None]()
        say(id=number, work=name)
        if IS_ASYNC:
            return await_end(txn, ending)
        ending.result()
        return txn.give_back() if txn in given_up else None

    async def await_end(txn: Any, ending: concurrent.futures.Future[None]) -> None:
        await asyncio.wrap_future(ending)
        if txn in given_up:
            await txn.give_back()
        if txn in plans:
            await follow(plans[txn], txn.rollback())

    async def enter() -> None:
        opened = getattr(db, call)(**options)
        async with await opened if call != "transaction" else opened as txn:
            await work(txn)

    if call == "run":
        return db.run(work, **options)
    if IS_ASYNC:
        return enter()
    with getattr(db, call)(**options) as txn:
        work(txn)


def read(rows: Iterator[Any] | AsyncIterator[Any], count: int | None) -> Any:
    async def gather(rows: AsyncIterator[Any]) -> list[Any]:
        return [row async for row in rows] if count is None else [await anext(rows) for _ in range(count)]

    return list(itertools.islice(rows, count)) if isinstance(rows, Iterator) else gather(rows)


async def keep_busy(until: float, round_seconds: float) -> None:
    while time.monotonic() < until:
        time.sleep(round_seconds)  # noqa: ASYNC251
        await asyncio.sleep(0)


def perform(number: int, on: Any, call: str, options: dict[str, Any]) -> Any:
    target = objects[on]
    match call:
        case "transaction" | "run" | "resume" | "snapshot":
            return block(number, target, call, options)
        case "leave" if options["error"] is None:
            return endings.pop(on).set_result(None)
        case "leave":
            own = {"application": ZeroDivisionError(), "unavailable": leasehold.Unavailable("from the payment")}
            return endings.pop(on).set_exception(own.get(options["error"]) or errors[options["error"]])
        case "rollback" | "give_back" if not options.pop("as_watchdog", False):
            given_up.add(target)
        case "plan":
            plans[target] = options["how"]
            return None
        case "stall":
            # The second keeps the GIL, so it stops the client's own thread too.
            time.sleep(options["for"]) if IS_ASYNC else ctypes.PyDLL(None).usleep(int(options["for"] * 1e6))
            return target.lease_lost
        case "busy":
            return keep_busy(time.monotonic() + options["for"], options["round"])
        case "reuse":
            while buffers:
                buffers.pop()[:] = b"reused"
            return None
        case "sleep":
            return (asyncio.sleep if IS_ASYNC else time.sleep)(options["for"])
        case "put_all":
            for row in options["rows"]:
                target.put(*from_json("keys", row))
            return None
        case "read":
            return read(target, options["count"])
        case "next":
            return anext(target) if IS_ASYNC else next(target)
    member = getattr(target, "Client" if call == "connect" else call)
    positional = [options.pop(name) for name in POSITIONAL if name in options]
    return member(*positional, **options) if callable(member) else member


def answer(request: dict[str, Any]) -> None:
    number = request["id"]
    try:
        options = {name.removesuffix("_ms"): from_json(name, value) for name, value in request["with"].items()}
        cancel_after = options.pop("cancel_after", None)
        result = finish(lambda: perform(number, request["on"], request["call"], options), cancel_after)
        is_digits = result is not None and request["call"] in ("commit", "start_ts", "timestamp", "available")
        say(id=number, ok=str(result) if is_digits else 1000 * result if type(result) is float else result)
    except Exception as error:
        errors[number] = error
        fields = {name: getattr(error, name, None) for name in ("transient", "keys", "holder", "holder_name", "token")}
        message = str(error) if type(error) in KINDS else traceback.format_exc()
        say(id=number, error={"kind": KINDS.get(type(error), "driver"), "message": message, **fields})


threading.Thread(target=loop.run_forever, daemon=True).start()
optional = ["multiplex", "keep_alive", *["event_loop"] * IS_ASYNC]
say(features=["stall", "reuse", "renewal", *["cancel", "tasks"] * IS_ASYNC, *optional])
for line in sys.stdin:
    threading.Thread(target=answer, args=[json.loads(line)], daemon=True).start()
