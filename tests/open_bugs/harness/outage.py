"""A program whose pages are away for a while."""

import signal
import subprocess
import sys
import time

from tests.open_bugs.harness.checks import sh
from tests.open_bugs.harness.daemons import Local
from tests.open_bugs.harness.programs import compile_client

PRELUDE = """
#include <cstdio>
#include <pagepool/pagepool.hpp>
using namespace pagepool;
void meet() { std::puts("ready"), std::fflush(stdout), std::getchar(); }
"""


def run_across_an_outage(source: str, only_pages: bool = False) -> bytes:
    """What the program sends between its two calls of `meet` is lost. Gives its later output."""
    pool = Local()
    pool.servers(2)
    compile_client(PRELUDE + source, pool.folder / "job")
    words = [str(pool.folder / "job"), *sys.argv[1:]]
    job = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert job.stdin and job.stdout
    job.stdout.readline()
    if only_pages:
        sh(
            "nft 'add table inet f; add chain inet f i { type filter hook input priority 0; };"
            " add rule inet f i tcp dport { 7000, 7010 } meta length gt 4000 drop'"
        )
    else:
        pool.send(signal.SIGSTOP, "s0", "s1")
        pool.crash("s0", "s1")
        time.sleep(0.3)
    job.stdin.write(b"\n")
    job.stdout.readline()
    pool.crash("s0", "s1")
    sh("nft flush ruleset")
    pool.start_again("s0", "s1")
    return job.communicate(b"\n", timeout=20)[0]
