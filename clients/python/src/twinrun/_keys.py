"""Idempotency keys that carry their date."""

import secrets
import time
from uuid import UUID


def new_key() -> str:
    """Make an idempotency key that carries the present time.

    The cluster keeps it for a set time, three days by default, and then answers it with
    `KeyExpired`. Make one for each payment, save it with the payment, and use it for every repeat.
    """
    # A UUIDv7 of RFC 9562. The standard library makes those only from Python 3.14 on.
    time_and_version = time.time_ns() // 1_000_000 << 16 | 7 << 12 | secrets.randbits(12)
    return f"dated_{UUID(int=time_and_version << 64 | 0b10 << 62 | secrets.randbits(62))}"
