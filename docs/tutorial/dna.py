"""Reads FASTQ files, and cuts their reads into k-mers."""

import gzip
import re
import sys
import zlib
from pathlib import Path

import numpy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

K = 31
BASES = b"ACGT"
NO_BASE = 4
CODES = bytes(BASES.index(byte) if byte in BASES else NO_BASE for byte in range(256))
WEIGHTS = numpy.array([4**place for place in range(K)], numpy.uint64)


def read_fastq(path: str) -> list[bytes]:
    """The reads of a plain or gzipped file with four lines to a record. Anything else ends the program."""
    try:
        text = Path(path).read_bytes()
        if text.startswith(b"\x1f\x8b"):
            text = gzip.decompress(text)
    except (OSError, EOFError, zlib.error) as error:
        sys.exit(f"cannot read {path}: {error}")
    lines = [line.strip() for line in text.removeprefix(b"\xef\xbb\xbf").strip().splitlines()]
    for first in range(0, len(lines), 4):
        name, bases, plus, qualities = (lines[first:first + 4] + [b""] * 3)[:4]
        if (name[:1], plus[:1], len(bases)) != (b"@", b"+", len(qualities)) or re.search(rb"\s", bases):
            sys.exit(f"{path}, line {first + 1}: this is not a whole FASTQ record of four lines")
    return [bases.upper().replace(b"U", b"T") for bases in lines[1::4]]


def kmers(reads: list[bytes]) -> NDArray[numpy.uint64]:
    """Each k-mer, at two bits a base, as the lesser of itself and its reverse complement. None spans an N."""
    codes = numpy.frombuffer(b"N".join(reads).ljust(K, b"N").translate(CODES), numpy.uint8)
    windows = sliding_window_view(codes, K)
    windows = windows[windows.max(axis=1) != NO_BASE]
    lesser: NDArray[numpy.uint64] = numpy.minimum(windows @ WEIGHTS[::-1], (3 - windows) @ WEIGHTS)
    return lesser


def spelled(kmer: int) -> str:
    return bytes(BASES[kmer >> 2 * place & 3] for place in reversed(range(K))).decode()
