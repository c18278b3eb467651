"""Reads and writes 4 KiB pages held on a pool of memory servers."""

from ._client import CheckpointResult, Client, Region, verify_checkpoint
from ._errors import (
    Ambiguous, Conflict, Corrupt, Denied, Error, Exists, Fenced, InDoubt,
    Interrupted, Invalid, LeaseExpired, Lost, NoRegion, NoSpace, OutOfRange,
    Retry, Sealed, Unavailable, Unfinished,
)
from ._native import PAGE_SIZE
from ._table import HashTable, Writer

__all__ = [
    "PAGE_SIZE", "Client", "Region", "Conflict", "Corrupt", "Denied", "Error",
    "Exists", "Fenced", "InDoubt", "Invalid", "LeaseExpired", "Lost",
    "NoRegion", "NoSpace", "OutOfRange", "Retry", "Sealed", "Unavailable",
    "CheckpointResult", "verify_checkpoint", "Interrupted", "Unfinished",
    "HashTable", "Writer", "Ambiguous",
]
