"""Stands between a client and the keepers, to spoil what passes."""

import contextlib
import itertools
import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
from cluster import URLS

Fault = Callable[[httpx.Request], httpx.Response]
direct = httpx.Client(timeout=30, trust_env=False)


class Proxies(contextlib.ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.connections: list[object] = []
        """The address of each that a faulty proxy has served."""

    def faulty(self, *faults: Fault, tls: ssl.SSLContext | None = None) -> list[str]:
        """Gives a URL for each keeper. Each attempt meets the next fault, if one is left."""
        rest = itertools.chain(faults, itertools.repeat(direct.send))
        turn = threading.Lock()

        def relay(request: httpx.Request) -> httpx.Response:
            # A hedged attempt must not overtake the one that meets the fault.
            with turn:
                return next(rest)(request)

        return [self._serve(url, relay, tls) for url in URLS]

    def paused(self) -> str:
        """As with a paused keeper, the kernel takes connections that nobody reads."""
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def dead(self) -> str:
        holder = self.enter_context(socket.socket())
        holder.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{holder.getsockname()[1]}"

    def _serve(self, keeper: str, relay: Fault, tls: ssl.SSLContext | None) -> str:
        connections = self.connections

        class Relay(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def setup(self) -> None:
                connections.append(self.client_address)
                super().setup()

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                headers = self.headers.items()
                request = httpx.Request(
                    self.command, keeper + self.path, headers=headers, content=body
                )
                try:
                    for piece in _written(relay(request)):
                        self.wfile.write(piece)
                except (httpx.TransportError, OSError):
                    self.close_connection = True

            do_GET = do_DELETE = do_POST

        server = self.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Relay))
        if tls is not None:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.callback(server.shutdown)
        return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"


def _written(response: httpx.Response) -> Iterator[bytes]:
    fields = "".join(f"{name}: {value}\r\n" for name, value in response.headers.items())
    yield f"HTTP/1.1 {response.status_code} \r\n{fields}\r\n".encode()
    if "transfer-encoding" not in response.headers:
        yield from response.iter_bytes()
        return
    for piece in itertools.chain(filter(None, response.iter_bytes()), [b""]):
        yield b"%x\r\n%s\r\n" % (len(piece), piece)
