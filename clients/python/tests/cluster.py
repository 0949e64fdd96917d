"""The cluster under test."""

import json
import os
from pathlib import Path

import httpx

MANIFEST = json.loads(Path(os.environ["TWINRUN_MANIFEST"]).read_text())
KEEPERS = [node for node in MANIFEST["nodes"] if node["role"] == "keeper"]
URLS: list[str] = [keeper["http"] for keeper in KEEPERS]
TOKEN: str = MANIFEST["token"]


def admin(method: str, path: str, body: object = None) -> None:
    """The last keeper is the one that no test kills."""
    headers = {"authorization": f"Bearer {TOKEN}"}
    url = f"{URLS[-1]}/v1/{path}"
    httpx.request(method, url, json=body, headers=headers, timeout=30).raise_for_status()
