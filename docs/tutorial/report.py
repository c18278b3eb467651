#!/usr/bin/python3
"""Sums up the hash table that count.py has filled."""

import sys

import pagepool

import dna

try:
    kmers, counts = pagepool.HashTable.open_any("kmers").scan()
except pagepool.Error as error:
    sys.exit(f"no report: {error}")
print(f"{counts.sum()} k-mers, {len(kmers)} of them distinct")
if len(kmers):
    print(f"{dna.spelled(int(kmers[counts == counts.max()].min()))} was seen {counts.max()} times")
