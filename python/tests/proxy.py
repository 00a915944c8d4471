"""A TCP proxy on loopback that can hold the traffic in either direction."""

import contextlib
import socket
import threading
import time
from typing import Self


class Proxy:
    def __init__(self, target: str) -> None:
        self.targets = [target]
        """They get new connections in turn."""
        self.refuses = False
        self.reply_bytes_per_second: int | None = None
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        self.requests, self.replies = threading.Event(), threading.Event()
        """Traffic passes while these are set."""
        self._unstuck: list[tuple[threading.Event, threading.Event]] = []
        self._trickles = False
        self.accepted = 0
        self.ended = 0
        """How many connections their clients have closed."""
        self.heal()
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def heal(self) -> None:
        self.requests.set()
        self.replies.set()
        for requests, replies in self._unstuck:
            requests.set()
            replies.set()

    def trickle(self) -> None:
        """Lets the replies that are held pass a few bytes at a time."""
        self._trickles = True
        self.heal()

    def stick(self, *, only_requests: bool = False) -> None:
        """Holds the connections that exist and lets new ones pass, as TCP's backoff does after a cut."""
        for requests, replies in self._unstuck:
            requests.clear()
            if not only_requests:
                replies.clear()

    def reset(self) -> None:
        """Breaks the connections that exist, so that what is held never arrives, and lets new ones pass."""
        for one in self._sockets[1:]:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        self.heal()

    def close(self) -> None:
        for one in self._sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()
        self.heal()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._sockets[0].accept()
                self.accepted += 1
                if self.refuses:
                    near.close()
                    continue
                host, port = self.targets[self.accepted % len(self.targets)].split(":")
                far = socket.create_connection((host, int(port)))
                self._sockets += [near, far]
                self._unstuck.append(unstuck := (threading.Event(), threading.Event()))
                for arguments in [(near, far, self.requests, unstuck[0]), (far, near, self.replies, unstuck[1])]:
                    arguments[-1].set()
                    threading.Thread(target=self._pump, args=arguments, daemon=True).start()

    def _pump(
        self, source: socket.socket, sink: socket.socket, passing: threading.Event, unstuck: threading.Event
    ) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and passing.wait() and unstuck.wait():
                while self._trickles and passing is self.replies and data:
                    sink.sendall(data[:8])
                    data = data[8:]
                    time.sleep(0.01)
                while (rate := self.reply_bytes_per_second) and passing is self.replies and data:
                    sink.sendall(part := data[: rate // 10])
                    data = data[len(part) :]
                    time.sleep(len(part) / rate)
                sink.sendall(data)
            passing.wait()
            sink.shutdown(socket.SHUT_WR)
        if passing is self.requests:
            self.ended += 1
