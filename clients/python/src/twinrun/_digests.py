"""The digests that cover a body, and that bind an answer to its request."""

from base64 import b64encode
from hashlib import sha256
from urllib.parse import unquote

import httpx


def digest(content: bytes) -> str:
    return f"sha-256=:{b64encode(sha256(content).digest()).decode()}:"


def request_headers(method: str, target: str, key: str | None, body: bytes) -> dict[str, str]:
    content = digest(body)
    request = digest("\n".join([method, unquote(target), key or "", content]).encode())
    return {"content-digest": content, "twinrun-request-digest": request}


def is_answer_to(response: httpx.Response, headers: dict[str, str]) -> bool:
    """Whether the response is intact, and answers the request that had these headers."""
    content = digest(response.content)
    parts = [headers["twinrun-request-digest"], str(response.status_code), content]
    stated = [response.headers.get(name) for name in ("content-digest", "twinrun-answer-digest")]
    return stated == [content, digest("\n".join(parts).encode())]
