"""The lines of a batch, and those of its answer."""

from json.encoder import encode_basestring as quoted

from . import _digests
from ._attempt import Attempt
from ._operations import Operation

# What ends each line of an answer: `,"digest":"sha-256=:…:"}`.
_DIGEST_BYTES = 67


def operation(attempts: list[Attempt], wait: float) -> Operation[object]:
    """The request that carries these. `wait` is what its header asks for."""
    body = "".join([_line(attempt, wait) for attempt in attempts]).encode()
    is_read = all(attempt.operation.is_read for attempt in attempts)
    return Operation("POST", "/v1/batch", lambda answer: answer, body=body, is_read=is_read)


def _line(attempt: Attempt, usual_wait: float) -> str:
    operation = attempt.operation
    # A target is percent-encoded, so it has nothing that JSON must escape.
    line = f'{{"method":"{operation.method}","path":"{operation.target}"'
    if operation.key is not None:
        line += f',"key":{quoted(operation.key)}'
    if operation.body:
        line += f',"body_text":{quoted(operation.body.decode())}'
    if operation.traceparent is not None:
        line += f',"traceparent":{quoted(operation.traceparent)}'
    if attempt.wait != usual_wait:
        line += f',"wait":{attempt.wait:.3f}'
    return line + "}\n"


def read_line(request_digest: bytes, line: bytes) -> tuple[int, int, bytes] | None:
    """Gives the index of the call, its status and its body, unless the line fails its digest."""
    covered = line[:-_DIGEST_BYTES]
    if not _digests.is_line_of(request_digest, covered, line):
        return None
    numbers, _, body = covered.partition(b',"answer":')
    # As in `{"line":17,"status":200`.
    return int(numbers[8:-13]) - 1, int(numbers[-3:]), body
