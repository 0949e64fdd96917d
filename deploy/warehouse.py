#!/usr/bin/env python3
"""Brings a SQLite copy of the example ledger's accounts up to date. See docs/guide/history.md.

Usage: warehouse.py DATABASE [OPTIONS], where the options tell `twinrun` which cluster to ask.
It may be killed at any time, and run again.
"""

import json
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

# A restore gives old version numbers to new payments, so each load has its own rows.
SCHEMA = """
CREATE TABLE IF NOT EXISTS loads (load INTEGER PRIMARY KEY, taken TEXT, cursor TEXT);
CREATE TABLE IF NOT EXISTS openings (load, entity, version, balance, PRIMARY KEY (load, entity));
CREATE TABLE IF NOT EXISTS movements (
    load, entity, version, at, origin, idempotency_key, amount,
    PRIMARY KEY (load, entity, version)
);
CREATE VIEW IF NOT EXISTS balances AS
    SELECT entity, max(version) AS version, sum(amount) AS balance FROM (
        SELECT load, entity, version, balance AS amount FROM openings
        UNION ALL SELECT load, entity, version, amount FROM movements
    ) WHERE load = (SELECT max(load) FROM loads) GROUP BY entity;
"""


class CursorExpired(Exception):
    """The exit status does not tell this from anything else that was not found."""


def twinrun(*arguments: str) -> Iterator[dict[str, Any]]:
    """The JSON Lines that a command writes. Raises after them if it has failed."""
    with subprocess.Popen(["twinrun", *arguments], stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield from map(json.loads, process.stdout)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def load_export(database: sqlite3.Connection, options: list[str]) -> None:
    """Stores the balances at one cut, and the feed's cursor at that cut, in one transaction."""
    with database:
        lines = twinrun("export", *options)
        cut = next(lines)
        insert = "INSERT INTO loads (taken, cursor) VALUES (:taken, :cursor)"
        load = database.execute(insert, cut).lastrowid
        for line in lines:
            if line["type"] == "entity" and line["entity"].startswith("account/"):
                row = (load, line["entity"], line["version"], line["state"]["balance"])
                database.execute("INSERT INTO openings VALUES (?, ?, ?, ?)", row)


def follow_feed(database: sqlite3.Connection, options: list[str]) -> None:
    """Stores each page in one transaction with its cursor, so that no commit counts twice."""
    load, cursor = database.execute("SELECT max(load), cursor FROM loads").fetchone()
    page: list[dict[str, Any]] = []
    for commit in twinrun("changes", "--json", "--type=account", f"--cursor={cursor}", *options):
        if commit.get("code") == "cursor_expired":
            raise CursorExpired(commit["detail"])
        if "code" in commit:
            print(f"error: {commit['detail']}", file=sys.stderr)
            continue
        # A line may have only a cursor, which has passed the commits of other types.
        if "events" in commit:
            amount = sum(event.get("amount", 0) for event in commit["events"])
            page.append({**commit, "load": load, "amount": amount})
        if "cursor" in commit:
            with database:
                database.executemany(
                    "INSERT INTO movements VALUES"
                    " (:load, :entity, :version, :at, :origin, :idempotency_key, :amount)",
                    page,
                )
                cursor = commit["cursor"]
                database.execute("UPDATE loads SET cursor = ? WHERE load = ?", (cursor, load))
            page.clear()


def update(database: sqlite3.Connection, options: list[str]) -> None:
    database.executescript(SCHEMA)
    if database.execute("SELECT 1 FROM loads").fetchone():
        try:
            return follow_feed(database, options)
        except CursorExpired as error:
            print(f"Loading again: {error}. Reconcile the last load's movements.", file=sys.stderr)
    load_export(database, options)
    follow_feed(database, options)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    update(sqlite3.connect(sys.argv[1]), sys.argv[2:])
