"""An OpenTelemetry collector on loopback, which takes OTLP over HTTP."""

import collections
import dataclasses
import http.server
import io
import threading
from typing import Any


@dataclasses.dataclass
class Span:
    trace: str
    id: str
    parent: str
    name: str
    start_ns: int
    end_ns: int
    attributes: dict[str, Any]


class Collector:
    def __init__(self) -> None:
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                assert self.path == "/v1/traces"
                bodies.append(self.rfile.read(int(self.headers["content-length"])))
                self.send_response(200)
                self.end_headers()

        self.bodies = bodies = list[bytes]()
        server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def spans(self) -> list[Span]:
        """In the order in which they began."""
        scopes = [scope for body in self.bodies for resource in _fields(body)[1] for scope in _fields(resource)[2]]
        return sorted((_span(one) for scope in scopes for one in _fields(scope)[2]), key=lambda span: span.start_ns)


def _span(message: bytes) -> Span:
    span, attributes = _fields(message), {}
    for pair in map(_fields, span[9]):
        [[value]] = _fields(pair[2][0]).values()
        attributes[pair[1][0].decode()] = value.decode() if isinstance(value, bytes) else value
    start, end = (int.from_bytes(span[number][0], "little") for number in (7, 8))
    return Span(span[1][0].hex(), span[2][0].hex(), span[4][0].hex(), span[5][0].decode(), start, end, attributes)


def _fields(message: bytes) -> dict[int, list[Any]]:
    """Those of a protobuf message, by number."""

    def varint() -> int:
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * varint()

    stream, fields = io.BytesIO(message), collections.defaultdict(list)
    while stream.tell() < len(message):
        number, kind = divmod(varint(), 8)
        fields[number].append(varint() if kind == 0 else stream.read({1: 8, 5: 4}.get(kind) or varint()))
    return fields
