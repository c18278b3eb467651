"""The queue keeps jobs apart, loses none, and fails when one fails."""

import itertools
import os
import subprocess
from dataclasses import replace

import pytest

from tests.ci import catalog, premerge, report, steal
from tests.ci.__main__ import in_order
from tests.ci.changes import Changes
from tests.ci.jobs import Job, Kind, Result, Verdict
from tests.ci.scheduler import Queue

CORES = sorted(os.sched_getaffinity(0))[:2]


def shell(title, script, kind=Kind.TIMED, **fields):
    return Job("planted", title, ["sh", "-c", script], kind, **fields)


@pytest.fixture
def queue(tmp_path):
    return Queue(CORES, tmp_path / "logs", report.show, tmp_path / "passes")


def verdicts(queue):
    return {result.job.title: result.verdict for result in queue.results}


@pytest.mark.parametrize("script, seconds, message", [
    ("echo FAIL on purpose; exit 3", 60, "FAIL on purpose"),
    ("echo FAIL by a signal; kill -SEGV $$", 60, "FAIL by a signal"),
    ("echo '[  SKIPPED ]'; echo FAIL later; false", 60, "FAIL later"),
    ("sleep 600", 0.2, "still running"),
])
def test_one_failure_fails_the_run_and_is_named_last(queue, capfd, script, seconds, message):
    queue.run([shell("bad", script, most_seconds=seconds, skip_pattern="SKIPPED"), shell("good", "true")])
    assert message in capfd.readouterr().out
    assert verdicts(queue)["good"] == Verdict.PASSED
    assert report.conclude(queue.results, "") == 1
    assert message in capfd.readouterr().out.partition("--- planted/bad")[2]


def test_every_job_runs_once_and_no_two_hold_a_core(queue, tmp_path):
    script = f"""cd {tmp_path}; own=$(/usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0))')
                 mkdir $own && sleep 0.05 && rmdir $own && echo $own"""
    jobs = [shell(str(n), script, Kind.ALONE if n == 5 else Kind.TIMED, cores=1 + n % 3) for n in range(12)]
    queue.run(jobs)
    assert sorted(int(result.job.title) for result in queue.results) == list(range(12))
    for result in queue.results:
        assert len(result.output().split()) == queue.cores_for(result.job)
    assert report.conclude(queue.results, "") == 0


def test_a_job_has_its_own_network_and_memory_and_leaves_no_process(queue, tmp_path):
    os.mkfifo(tmp_path / "held")
    reader = os.open(tmp_path / "held", os.O_RDONLY | os.O_NONBLOCK)
    queue.run([shell("first", f"touch /dev/shm/mark; exec 3>{tmp_path}/held; setsid sleep 600 &")])
    assert os.read(reader, 1) == b""
    queue.run([shell("second", "ls /dev/shm; readlink /proc/self/ns/net")])
    assert verdicts(queue) == {"first": Verdict.PASSED, "second": Verdict.PASSED}
    (network,) = queue.results[1].output().split()
    assert network != os.readlink("/proc/self/ns/net")


@pytest.mark.parametrize("stolen_share, patience, overlaps", [(0.5, 6000, False), (0.1, 6000, True),
                                                              (0.5, 0.01, True), (0.5, 0, True)])
def test_jobs_go_one_by_one_while_cores_are_stolen_and_there_is_time(queue, monkeypatch, tmp_path,
                                                                     stolen_share, patience, overlaps):
    looks = itertools.count()

    def seconds_of(cores):
        look = next(looks)
        if look == 20 and not overlaps:
            (tmp_path / "go").touch()
        return look * (1 - stolen_share), look * stolen_share

    monkeypatch.setattr(steal, "seconds_of", seconds_of)
    monkeypatch.setattr(steal, "WINDOW_SECONDS", 0.05)
    queue.run([shell("first", f"cd {tmp_path}; until [ -e go ]; do sleep 0.01; done", most_seconds=60),
               shell("second", f"cd {tmp_path}; ls go; touch go")], patience=patience)
    assert verdicts(queue) == {"first": Verdict.PASSED, "second": Verdict.PASSED}
    second = next(result for result in queue.results if result.job.title == "second")
    assert (second.output() != "go\n") == overlaps


def test_only_a_pass_is_remembered_and_only_for_its_inputs(queue):
    for script, inputs in (("false", "a"), ("true", "a"), ("false", "a"), ("false", "b")):
        queue.run([shell("search", script, inputs=inputs)])
    assert [result.verdict.value for result in queue.results] == ["FAILED", "ok", "cached", "FAILED"]


@pytest.mark.parametrize("broken, status", [(2, 0), (3, 1)])
def test_cases_of_open_bugs_fail_the_run_when_many_break(queue, broken, status):
    queue.run([replace(shell(str(n), "echo BROKEN" if n < broken else "echo still open"), group="open-bugs")
               for n in range(5)])
    assert report.conclude(queue.results, "") == status


def test_a_test_that_was_not_built_fails_and_one_with_a_strange_property_is_refused(queue):
    properties = [{"name": "WORKING_DIRECTORY", "value": "/"}]
    queue.run([catalog.job_of({"name": "NOT_BUILT", "properties": properties}, "plain")])
    assert verdicts(queue) == {"NOT_BUILT": Verdict.FAILED}
    with pytest.raises(ValueError, match="WILL_FAIL"):
        catalog.job_of({"name": "x", "properties": [{"name": "WILL_FAIL", "value": True}]}, "plain")


@pytest.mark.parametrize("verdict, output, fails", [
    (Verdict.FAILED, "too late", False), (Verdict.FAILED, "ERROR: AddressSanitizer", True),
    (Verdict.HUNG, "", True)])
def test_a_starved_test_may_only_be_late(tmp_path, verdict, output, fails):
    (tmp_path / "log").write_text(output)
    result = Result(premerge.starved(shell("slow", "")), verdict, tmp_path / "log")
    assert premerge.forgive_starved(result).failed == fails


def test_changed_tests_go_first_and_then_the_longest(tmp_path):
    text = "TEST(A, Kept) {\n  one();\n}\n\nTEST_F(A,\n       Edited) {\n  two();\n}\n"
    (tmp_path / "a_test.cpp").write_text(text)
    subprocess.run("git init -q && git add . && git -c user.name=a -c user.email=a@a commit -qm a",
                   shell=True, cwd=tmp_path, check=True)
    (tmp_path / "a_test.cpp").write_text(text.replace("two", "three"))
    (tmp_path / "test_new.py").touch()
    jobs = [shell("kept", "", source="a_test.cpp", symbol="A.Kept", seconds=3), shell("long", "", seconds=9),
            shell("edited", "", source="a_test.cpp", symbol="A.Edited", seconds=1),
            shell("new", "", source="test_new.py", seconds=2)]
    ordered = in_order(jobs, Changes("HEAD", tmp_path))
    assert [job.title for job in ordered] == ["new", "edited", "long", "kept"]
