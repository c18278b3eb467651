"""What a case asks of the library."""

from collections.abc import Callable

import pagepool


def status_of(call: Callable[[], object]) -> str:
    try:
        call()
    except pagepool.Error as error:
        return error.status
    return "ok"


def bytes_of(region: str) -> int:
    with pagepool.Client(timeout=10) as client:
        return client.open_region(region).pages * pagepool.PAGE_SIZE
