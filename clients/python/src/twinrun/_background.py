"""The event loop on which the blocking clients of a process make their calls.

A blocking socket can neither wait for two keepers at once, nor bound the time of a whole answer.
"""

import asyncio
import threading

from . import _process

_loops: dict[tuple[int, int], asyncio.AbstractEventLoop] = {}


def loop() -> asyncio.AbstractEventLoop:
    """A fork copies no threads, so each process starts its own.

    It takes no lock, because a fork could copy one while another thread holds it.
    """
    process = _process.identity()
    if process not in _loops:
        new = asyncio.new_event_loop()
        if _loops.setdefault(process, new) is new:
            threading.Thread(target=new.run_forever, name="twinrun", daemon=True).start()
        else:
            new.close()
    return _loops[process]
