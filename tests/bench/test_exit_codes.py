"""A benchmark fails when its figures say that the pool did."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).resolve().parents[2] / "tools/benchmarks"
# Runs the soak with the given figures in place of ten minutes of load.
SOAK = """
import runpy
from harness import program
main = program.main
program.main = lambda name, measure, *rest, **named: main(name, lambda: {figures}, *rest, **named)
runpy.run_module("bench_soak", run_name="__main__")
"""


def soak(folder, **figures):
    return subprocess.run([sys.executable, "-c", SOAK.format(figures={"evictions": 0, **figures})],
                          cwd=BENCHMARKS, env=os.environ | {"BUILD": str(folder)}, capture_output=True,
                          text=True)


def test_a_clean_soak_passes(tmp_path):
    assert soak(tmp_path).returncode == 0


@pytest.mark.parametrize("fault", ["evictions", "failed", "wrong"])
def test_a_soak_with_a_fault_fails(tmp_path, fault):
    done = soak(tmp_path, **{fault: 1})
    assert (done.returncode, done.stderr) == (1, f"soak: {fault} must be 0\n")
