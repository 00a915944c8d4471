"""A TCP proxy on loopback that can hold the traffic in either direction."""

import contextlib
import socket
import threading
import time
from typing import Self


class Proxy:
    def __init__(self, target: str) -> None:
        host, port = target.split(":")
        self._target = (host, int(port))
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        self.requests, self.replies = threading.Event(), threading.Event()
        """Traffic passes while these are set."""
        self._unstuck: list[threading.Event] = []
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
        for one in self._unstuck:
            one.set()

    def trickle(self) -> None:
        """Lets the replies that are held pass a few bytes at a time."""
        self._trickles = True
        self.heal()

    def stick(self) -> None:
        """Holds the connections that exist and lets new ones pass, as TCP's backoff does after a cut."""
        for one in self._unstuck:
            one.clear()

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
                far = socket.create_connection(self._target)
                self._sockets += [near, far]
                self._unstuck.append(unstuck := threading.Event())
                unstuck.set()
                for arguments in [(near, far, self.requests, unstuck), (far, near, self.replies, unstuck)]:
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
                sink.sendall(data)
            passing.wait()
            sink.shutdown(socket.SHUT_WR)
        if passing is self.requests:
            self.ended += 1
