"""What a case asks of the library."""

from collections import Counter
from collections.abc import Callable, Sequence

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


def fill(region: pagepool.Region, word: str, pages: int | None = None) -> None:
    """Begins each page with the word."""
    count = region.pages if pages is None else pages
    region.write_many(range(count), word.encode().ljust(pagepool.PAGE_SIZE) * count, timeout=20)


def survey(region: pagepool.Region, step: int = 1) -> dict[str, int]:
    """How many pages begin with each word, or give each error."""
    def look(page: int) -> str:
        data = bytearray(pagepool.PAGE_SIZE)
        status = status_of(lambda: region.read(page, data))
        return status if status != "ok" else data.split()[0].decode() if any(data) else "zeros"

    return dict(Counter(map(look, range(0, region.pages, step))))


def frozen(region: pagepool.Region, pages: Sequence[int]) -> list[int]:
    """Those of the pages that take no write."""
    try:
        region.fetch_add_many(pages, 0, 1, timeout=0.3)
    except pagepool.Error as error:
        return [page for page, status in zip(pages, error.statuses) if status != "ok"]
    return []
