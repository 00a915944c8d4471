"""A TCP proxy on loopback that can hold the traffic in either direction."""

import contextlib
import socket
import threading
from typing import Self


class Proxy:
    def __init__(self, target: str) -> None:
        host, port = target.split(":")
        self._target = (host, int(port))
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        self.requests, self.replies = threading.Event(), threading.Event()
        """Traffic passes while these are set."""
        self.heal()
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def heal(self) -> None:
        self.requests.set()
        self.replies.set()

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
                far = socket.create_connection(self._target)
                self._sockets += [near, far]
                for arguments in [(near, far, self.requests), (far, near, self.replies)]:
                    threading.Thread(target=self._pump, args=arguments, daemon=True).start()

    @staticmethod
    def _pump(source: socket.socket, sink: socket.socket, passing: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and passing.wait():
                sink.sendall(data)
            passing.wait()
            sink.shutdown(socket.SHUT_WR)
