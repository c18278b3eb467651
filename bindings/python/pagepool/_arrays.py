"""NumPy, which only hash tables need."""

from functools import cache
from importlib import import_module
from typing import Any


@cache
def numpy() -> Any:
    return import_module("numpy")
