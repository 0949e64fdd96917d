"""The digests that cover a body, and that bind an answer to its request."""

import re
from binascii import b2a_base64
from collections.abc import Mapping
from dataclasses import replace
from hashlib import sha256
from urllib.parse import unquote

from ._operations import Operation


def digest(content: bytes) -> str:
    return f"sha-256=:{b2a_base64(sha256(content).digest(), newline=False).decode()}:"


def _digest_of_parts(escaped: list[str]) -> str:
    return digest("\n".join(map(unquote, escaped)).encode())


def request_headers(operation: Operation[object], nonce: str) -> dict[str, str]:
    """Without the nonce, the answer to an earlier read would pass for that to a later one."""
    content = digest(operation.body)
    key = (operation.key or "").strip(" ")
    parts = [operation.method, unquote(operation.target), key, content, nonce]
    request = digest("\n".join(parts).encode())
    headers = {"content-digest": content, "twinrun-nonce": nonce, "twinrun-request-digest": request}
    if operation.key is not None:
        headers["idempotency-key"] = key
        # A header cannot carry the spaces round its value, so they are counted.
        if key != operation.key:
            before, _, after = operation.key.partition(key)
            headers["twinrun-key-padding"] = f"{len(before)} {len(after)}"
    # A proxy that decodes an escape may move the borders between the parts, or make a space of a +.
    path, _, query = operation.target.partition("?")
    if "%" in path:
        headers["twinrun-path-digest"] = _digest_of_parts(path.split("/")[1:])
    if "%" in query:
        headers["twinrun-query-digest"] = _digest_of_parts(re.split("[&=]", query))
    return headers


def with_prefix(
    sent: Mapping[str, str], operation: Operation[object], prefix: str
) -> dict[str, str]:
    """The headers as a keeper computes them, if it gets the target with this before it."""
    prefixed = replace(operation, target=prefix.rstrip("/") + operation.target)
    return request_headers(prefixed, sent["twinrun-nonce"])


def is_answer_to(
    sent: Mapping[str, str], status: int, headers: Mapping[str, str], body: bytes
) -> bool:
    """Whether a response is intact, and answers the request whose headers were `sent`."""
    content = digest(body)
    answer = digest(f"{sent['twinrun-request-digest']}\n{status}\n{content}".encode())
    return (headers.get("content-digest"), headers.get("twinrun-answer-digest")) == (
        content,
        answer,
    )


def is_line_of(request_digest: bytes, covered: bytes, line: bytes) -> bool:
    """Whether a line is intact, and answers this batch. `covered` is all before its digest."""
    bound = b2a_base64(sha256(request_digest + b"\n" + covered).digest(), newline=False)
    return line.endswith(bound + b':"}')
