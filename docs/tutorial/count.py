#!/usr/bin/python3
"""Adds one task's share of a FASTQ file's 31-mers to the hash table `kmers`. If it dies, run it again."""

import argparse
import hashlib
import os
import signal

import pagepool

import dna

STEP = 1000

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("fastq")
parser.add_argument("--task", type=int, default=0, help="this task's number, from 0")
parser.add_argument("--tasks", type=int, default=1, help="how many tasks share the file")
parser.add_argument("--crash-at", type=int, help="die by SIGKILL at this read of the task's share")
options = parser.parse_args()
if not 0 <= options.task < options.tasks:
    parser.error("--task must be from 0, and below --tasks")

reads = dna.read_fastq(options.fastq)
mine = reads[options.task::options.tasks]
digest = hashlib.sha256(b" ".join(reads)).hexdigest()

table = pagepool.HashTable.create("kmers", input=digest, writers=options.tasks)
writer = table.writer(options.task)
print(f"task {options.task}: starting at read {writer.position} of {len(mine)}", flush=True)
for start in range(writer.position, len(mine), STEP):
    end = min(start + STEP, len(mine))
    writer.add(dna.kmers(mine[start:end]), position=end)
    if options.crash_at in range(start, end):
        os.kill(os.getpid(), signal.SIGKILL)
    writer.flush()
writer.finish()
print(f"task {options.task}: done")
