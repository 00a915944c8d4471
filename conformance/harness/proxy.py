"""A TCP proxy on loopback that can hold the traffic in either direction."""

import contextlib
import ctypes
import socket
import struct
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Self

_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27


def _listen(take: Callable[[socket.socket], None]) -> tuple[socket.socket, str]:
    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                take(listener.accept()[0])

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=accept, daemon=True).start()
    return listener, f"127.0.0.1:{listener.getsockname()[1]}"


class Proxy:
    def __init__(self, target: str) -> None:
        self.targets = [target]
        """They get new connections in turn."""
        self.refuses = False
        self.bytes_per_second: dict[str, int] = {}
        """Of each connection's `requests` or `replies`."""
        self.greeting_seconds = 0.0
        """How long each new connection's first reply is held."""
        self.requests, self.replies = threading.Event(), threading.Event()
        """Traffic passes while these are set."""
        self.bytes_read = {"requests": 0, "replies": 0}
        """Also those that are being held."""
        self.deafens_at: bytes | None = None
        """The replies are cut once a request has these bytes."""
        self.rewrites: dict[bytes, bytes] = {}
        """For requests. Each must be as long as what it replaces."""
        self.accepted = 0
        self.ended = 0
        """How many connections their clients have closed."""
        self._unstuck: list[dict[str, threading.Event]] = []
        self._trickles = False
        self._sockets: list[socket.socket] = []
        self.heal()
        self._listener, self.address = _listen(self.take)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def cut(self, *directions: str) -> None:
        """Holds the `requests`, the `replies` or both, also of new connections."""
        for direction in directions or self.bytes_read:
            getattr(self, direction).clear()

    def stick(self, *directions: str) -> None:
        """Holds the connections that exist and lets new ones pass, as TCP's backoff does after a cut."""
        for connection in self._unstuck:
            for direction in directions or connection:
                connection[direction].clear()
        self.requests.set()
        self.replies.set()

    def heal(self) -> None:
        for passing in self.requests, self.replies, *(one for both in self._unstuck for one in both.values()):
            passing.set()

    def trickle(self) -> None:
        """Lets the replies that are held pass a few bytes at a time."""
        self._trickles = True
        self.heal()

    def reset(self) -> None:
        """Breaks the connections that exist, so that what is held never arrives, and lets new ones pass."""
        for one in self._sockets[:]:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        self.heal()

    def forget(self) -> None:
        """As a NAT does: resets the target's side of the connections that exist. Their clients hear nothing."""
        self.stick()
        for far in self._sockets[1::2]:
            with contextlib.suppress(OSError):
                far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                # A socket stays open while a thread reads it.
                far.shutdown(socket.SHUT_RD)
                far.close()

    @contextlib.contextmanager
    def losing_requests(self) -> Iterator[None]:
        """The kernel drops every packet from the clients of the connections that exist."""
        drop_all, near = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0)), self._sockets[::2]
        for one in near:
            one.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
        yield
        for one in near:
            one.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)

    def close(self) -> None:
        self.refuses = True
        for one in self._listener, *self._sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()
        # Another case could otherwise get the port, and lead this one's client to a gateway that works.
        self._sockets = [placeholder := socket.socket()]
        placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        with contextlib.suppress(OSError):
            placeholder.bind(("127.0.0.1", int(self.address.rpartition(":")[2])))
        weakref.finalize(self, placeholder.close)
        self.heal()

    def take(self, near: socket.socket) -> None:
        self.accepted += 1
        host, port = self.targets[self.accepted % len(self.targets)].split(":")
        try:
            if self.refuses:
                raise ConnectionRefusedError
            far = socket.create_connection((host, int(port)))
        except OSError:
            return near.close()
        self._sockets += [near, far]
        unstuck = {direction: threading.Event() for direction in self.bytes_read}
        for passing in unstuck.values():
            passing.set()
        self._unstuck.append(unstuck)
        for direction, source, sink in ("requests", near, far), ("replies", far, near):
            threading.Thread(target=self._pump, args=(source, sink, direction, unstuck[direction]), daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket, direction: str, unstuck: threading.Event) -> None:
        passing: threading.Event = getattr(self, direction)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if direction in self.bytes_per_second:
                # A real link does not queue megabytes.
                source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            time.sleep(self.greeting_seconds if direction == "replies" else 0)
            while data := source.recv(65536):
                self.bytes_read[direction] += len(data)
                if self.deafens_at and self.deafens_at in data:
                    self.cut("replies")
                for old, new in self.rewrites.items() if direction == "requests" else ():
                    data = data.replace(old, new)
                passing.wait()
                unstuck.wait()
                while self._trickles and direction == "replies" and data:
                    sink.sendall(data[:8])
                    data = data[8:]
                    time.sleep(0.01)
                while (rate := self.bytes_per_second.get(direction)) and data:
                    sink.sendall(part := data[: rate // 10])
                    data = data[len(part) :]
                    time.sleep(len(part) / rate)
                sink.sendall(data)
        passing.wait()
        unstuck.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)
        self.ended += direction == "requests"


def in_order(*proxies: Proxy) -> list[str]:
    """Addresses for a client that draws its gateway at random. The first that it dials leads to the first proxy."""
    unused = list(proxies)
    chosen: dict[int, Proxy] = {}

    def take(near: socket.socket) -> None:
        if (port := near.getsockname()[1]) not in chosen:
            chosen[port] = unused.pop(0)
        chosen[port].take(near)

    return [_listen(take)[1] for _ in proxies]
