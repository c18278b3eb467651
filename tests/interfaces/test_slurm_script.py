"""The guide's batch script, with stand-ins for commands that fail as a real cluster seldom will."""

import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

GUIDE = Path(__file__).parents[2] / "docs/reference/installing.md"
Job = Callable[..., list[str]]


@pytest.fixture
def job(tmp_path: Path) -> Job:
    """Runs the script and the job that it submits, and gives what was done with the region."""
    def run(clean_ups: int = 1, restarts: int = 0, **stand_ins: str) -> list[str]:
        usual = {"pagepool": "", "sbatch": "cat >submitted; chmod +x submitted", "squeue": "", "sleep": "",
                 "srun": "echo use >>steps"}
        for name, text in (usual | stand_ins).items():
            note = "echo $2 >>steps" if name == "pagepool" else ""
            (tmp_path / name).write_text(f"#!/bin/sh\n{note}\n{text}\n")
            (tmp_path / name).chmod(0o700)
        script = re.findall(r"(?ms)^#!/bin/sh$.*?^exec srun.*?$", GUIDE.read_text())[0]
        variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_JOB_ID": "7", "SQUEUE_STATES": "R"}
        variables |= {"SLURM_RESTART_COUNT": str(restarts)} if restarts else {}
        subprocess.run(["sh", "-c", script], cwd=tmp_path, env=variables)
        for _ in range(clean_ups):
            if not (tmp_path / "submitted").exists():
                break
            (tmp_path / "submitted").rename(tmp_path / "second")
            subprocess.run("./second", cwd=tmp_path, env=variables | {"PAGEPOOL_JOB": "7"}, check=True)
        return (tmp_path / "steps").read_text().split()
    return run


def test_a_filter_does_not_hide_a_requeued_job(job: Job) -> None:
    assert job(squeue='[ -n "$SQUEUE_STATES" ] || echo 7') == ["create", "use"]


def test_a_requeued_job_that_never_runs_again_has_its_region_dropped(job: Job) -> None:
    assert job(2, squeue="! mkdir asked || echo 7") == ["create", "use", "drop"]


def test_a_region_that_may_have_been_made_is_dropped_unused(job: Job) -> None:
    assert job(pagepool="[ $2 = drop ] || exit 3") == ["create", "drop"]


def test_a_region_that_was_there_before_is_left_alone(job: Job) -> None:
    assert job(pagepool="exit 1") == ["create"]


def test_the_drop_outlasts_an_outage_of_slurm_and_of_the_pool(job: Job) -> None:
    steps = job(squeue="! mkdir asked", pagepool="[ $2 = create ] || ! mkdir tried || exit 3")
    assert steps == ["create", "use", "drop", "drop"]


def test_a_requeued_task_of_an_array_is_not_folded_into_the_others(job: Job) -> None:
    assert job(squeue='case " $* " in *" --array "*) echo 7;; esac') == ["create", "use"]


def test_a_requeued_run_never_makes_the_region_and_counts_its_attempt(job: Job) -> None:
    assert job(restarts=2, srun='echo "attempt-$PAGEPOOL_ATTEMPT" >>steps') == ["attempt-3", "drop"]


def test_tasks_get_the_variables_whatever_sbatch_was_told_to_export(job: Job) -> None:
    assert "--export=ALL" in job(srun='echo " $*" >>steps')


@pytest.mark.parametrize("listed, steps", [("7 0", ["create", "use"]), ("7 1\n8 0", ["use"])])
def test_restarts_that_are_only_inherited_do_not_count(job: Job, listed: str, steps: list[str]) -> None:
    assert job(0, restarts=1, squeue=f"echo '{listed}'") == steps
