"""Serves the box office and its page. It keeps nothing, so any number of these can run, and be killed."""

import argparse
import contextlib
import json
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import shop

import leasehold

PLAN = [[f"{row}{number}" for number in range(1, 9)] for row in "ABCD"]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--port", type=int, default=8000)
parser.add_argument("--ttl", type=float, default=20, help="how many seconds a basket lasts")
settings = parser.parse_args()


class Handler(BaseHTTPRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # The browser has gone.
            try:
                super().handle()
            except leasehold.Error as error:
                self.send_json(str(error), HTTPStatus.SERVICE_UNAVAILABLE)

    def do_GET(self) -> None:
        match urlsplit(self.path).path:
            case "/":
                self.begin("text/html; charset=utf-8")
                self.wfile.write(Path(__file__).with_name("page.html").read_bytes())
            case "/plan":
                self.send_json(PLAN)
            case "/standing":
                self.send_json(shop.standing_left(db))
            case "/seats":
                self.begin("text/event-stream")
                for seats in shop.seat_maps(db):
                    self.wfile.write(f"retry: 500\ndata: {json.dumps(seats)}\n\n".encode())
            case _:
                self.send_json("there is no such page", HTTPStatus.NOT_FOUND)

    def do_POST(self) -> None:
        url = urlsplit(self.path)
        match url.path.split("/")[1:]:
            case ["baskets"]:
                self.fill_basket(parse_qs(url.query))
            case ["webhook", basket] if basket.isalnum() and len(basket) == 32:
                self.send_json(shop.payment_confirmed(db, basket))
            case ["refund", basket] if basket.isalnum() and len(basket) == 32:
                self.send_json("refunded" if shop.refund(db, basket) else "not bought")
            case _:
                self.send_json("there is no such call", HTTPStatus.NOT_FOUND)

    def fill_basket(self, form: dict[str, list[str]]) -> None:
        seats, standing = sorted(set(form.get("seat", []))), form.get("standing", ["0"])[0]
        are_known = all(any(seat in row for row in PLAN) for seat in seats)
        if not (are_known and standing in map(str, range(9)) and (seats or int(standing))):
            self.send_json("choose some seats, or up to 8 standing tickets", HTTPStatus.BAD_REQUEST)
        elif basket := shop.fill_basket(db, seats, int(standing), settings.ttl):
            self.send_json(basket)
        else:
            self.send_json("somebody else has those", HTTPStatus.CONFLICT)

    def begin(self, content_type: str, status: HTTPStatus = HTTPStatus.OK) -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.end_headers()

    def send_json(self, answer: object, status: HTTPStatus = HTTPStatus.OK) -> None:
        self.begin("application/json", status)
        self.wfile.write(json.dumps(answer).encode())

    def log_request(self, *_: object, **__: object) -> None:
        """The page polls, which would bury the refunds."""


with leasehold.Client(name="box office") as db, ThreadingHTTPServer(("127.0.0.1", settings.port), Handler) as server:
    shop.open_sale(db, standing=50)
    print(f"Open http://127.0.0.1:{server.server_port}/", flush=True)
    with contextlib.suppress(KeyboardInterrupt):
        server.serve_forever()
