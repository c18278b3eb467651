"""Integers, which are never made by cutting another number short."""

from __future__ import annotations

import operator
from typing import Any

from ._errors import Invalid


def integer_or_none(value: Any) -> int | None:
    """Every NumPy array has `__index__`, so only calling it tells."""
    try:
        return operator.index(value)
    except TypeError:
        return None


def whole_number(value: Any, bits: int, what: str) -> int:
    number = integer_or_none(value)
    if number is None or not 0 <= number < 2**bits:
        raise Invalid(f"{what} cannot be {value!r}")
    return number
