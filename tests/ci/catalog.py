"""Lists the jobs. Each list comes from the one that its own runner reads, so none is kept here."""

import hashlib
import json
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Any

from tests.ci.jobs import LOGS, ROOT, Job, Kind
from tests.faults import planted
from tests.faults.scenarios import ALONE, SCENARIOS
from tests.model import check
from tests.open_bugs.bugs import open_bugs
from tests.upgrade import __main__ as upgrade

TREES = {"plain": "", "asan": "-asan", "tsan": "-tsan"}
# Half as many would do on a machine of our own, but journal/ci.md says what a shared one makes of that.
CORES_A_TIMED_JOB = 4
USUAL_SECONDS = {"plain": 1.5, "asan": 2, "tsan": 2.5}
WIDE_TESTS = {
    "AgentThreads.ThereIsOneByDefault": 8,  # A default that went by the cores would show.
    "interfaces.assembler": 8,  # On four, under TSan, it takes half of its limit.
}
SEEDS_A_JOB = 200
# A property that is not here would be ignored, so a test that has one is refused.
PROPERTIES = {"COST", "ENVIRONMENT", "LABELS", "PROCESSORS", "SKIP_REGULAR_EXPRESSION", "TIMEOUT",
              "WORKING_DIRECTORY"}
GOOGLE_TEST = re.compile(r"(?m)^(?:TYPED_)?TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)")


@cache
def from_makefile(variable: str) -> str:
    command = ["make", "--no-print-directory", "-s", f"print-{variable}"]
    return subprocess.check_output(command, cwd=ROOT, text=True).strip().strip("'")


def build_of(tree: str) -> Path:
    return ROOT / (from_makefile("BUILD") + TREES[tree])


def module(name: str, *words: object) -> list[str]:
    return [sys.executable, "-m", name, *map(str, words)]


@cache
def google_tests() -> dict[str, str]:
    """The file that has each."""
    return {f"{suite}.{name}": str(file.relative_to(ROOT)) for file in ROOT.glob("tests/**/*.cpp")
            for suite, name in GOOGLE_TEST.findall(file.read_text())}


def defined_by(job: Job, function: Callable[..., None]) -> Job:
    while isinstance(function, partial):
        function = function.func
    return replace(job, source=function.__module__.replace(".", "/") + ".py", symbol=function.__name__)


def job_of(test: dict[str, Any], tree: str) -> Job:
    """`test` is as CTest describes it. One that was not built has no command, and fails."""
    properties = {each["name"]: each["value"] for each in test["properties"]}
    if unknown := properties.keys() - PROPERTIES:
        raise ValueError(f"the queue does not know the property {min(unknown)} of the test {test['name']}")
    command = test.get("command", ["sh", "-c", "echo FAIL it was not built; false"])
    labels = properties.get("LABELS", [])
    job = Job(tree, test["name"], command, Kind.TIMED, CORES_A_TIMED_JOB, USUAL_SECONDS[tree],
              most_seconds=properties.get("TIMEOUT", 1500), directory=Path(properties["WORKING_DIRECTORY"]),
              environment=dict(each.split("=", 1) for each in properties.get("ENVIRONMENT", [])),
              skip_pattern="|".join(properties.get("SKIP_REGULAR_EXPRESSION", [])))
    if named := re.search(r"--gtest_filter=(?:\w+/)?(\w+)(?:/\w+)?(\.\w+)", " ".join(command)):
        job = replace(job, symbol=named[1] + named[2], source=google_tests().get(named[1] + named[2], ""))
    elif "pytest" in command:
        job = replace(job, source=command[-1], seconds=60)
    if any(re.search(from_makefile("UNTIMED"), label) for label in labels):
        threads = int(command[command.index("--jobs") + 1]) if "--jobs" in command else 1
        job = replace(job, kind=Kind.UNTIMED, cores=threads, seconds=3 if job.symbol else 60)
    elif "faults" in labels:
        cores = CORES_A_TIMED_JOB if tree == "plain" else 2 * CORES_A_TIMED_JOB
        job = replace(job, kind=Kind.SCENARIO, cores=cores, seconds=30)
        if "tests.faults" in command:
            job = replace(job, command=[*command, "--output", LOGS])
    return replace(job, cores=max(job.cores, properties.get("PROCESSORS", 1), WIDE_TESTS.get(job.title, 1)))


def tests(tree: str, suite: str = "") -> list[Job]:
    """All that CTest has in a build, or those of one folder of `tests`."""
    folder = build_of(tree) / "tests" / suite if suite else build_of(tree)
    listing = subprocess.check_output(["ctest", "--test-dir", folder, "--show-only=json-v1"])
    return [job_of(test, tree) for test in json.loads(listing)["tests"]]


def with_newer_etcd(plain: list[Job]) -> Iterator[Job]:
    """Those of `make test-etcd`."""
    folder = from_makefile("NEWER_ETCD")
    for job in (replace(job, group="etcd-3.5") for job in plain):
        if re.search(from_makefile("ETCD_TESTS"), job.title):
            yield replace(job, command=["sh", "-c", 'PATH="$0:$PATH" exec "$@"', folder, *job.command])
        if re.search(from_makefile("ETCD_UPGRADE_TESTS"), job.title):
            environment = {**job.environment, "PAGEPOOL_NEWER_ETCD": folder}
            yield replace(job, group="etcd-3.4-to-3.5", environment=environment)


def scenario(name: str) -> Job:
    command = module("tests.faults", name, "--build", build_of("plain"), "--output", LOGS)
    kind = Kind.ALONE if name in ALONE else Kind.SCENARIO
    return defined_by(Job("faults", name, command, kind, CORES_A_TIMED_JOB, seconds=20), SCENARIOS[name])


def scenarios() -> list[Job]:
    return list(map(scenario, SCENARIOS))


def planted_bugs() -> list[Job]:
    """They need `make planted` first. Those for a sanitizer are among its tests."""
    return [Job("planted", bug.name,
                module("tests.faults.planted", bug.name, "--build", build_of("plain"), "--step=run"),
                scenario(bug.scenario).kind, CORES_A_TIMED_JOB, seconds=20)
            for bug in planted.BUGS if not bug.sanitizer]


def upgrades() -> list[Job]:
    cores = upgrade.CORES_A_TRIAL
    return [Job("upgrade", name,
                module("tests.upgrade", "--build", build_of("plain"), "--jobs", cores, "--only", name),
                Kind.SCENARIO, cores, seconds=40) for name in upgrade.SCENARIOS]


def binary_interface() -> Job:
    command = module("tests.upgrade.binary_interface", build_of("plain"))
    return Job("upgrade", "binary_interface", command, Kind.UNTIMED, seconds=10)


def bug_cases() -> list[Job]:
    return [Job("open-bugs", bug.name,
                module("tests.open_bugs", bug.name, "--build", build_of("plain"), "--jobs", 1),
                Kind.TIMED, CORES_A_TIMED_JOB, seconds=15, skip_pattern="^skipped ",
                source=f"tests/open_bugs/cases/{bug.module}.py")
            for bug in open_bugs() if bug.has_case and not bug.is_slow]


@cache
def text_of_model(name: str) -> str:
    text = (check.HERE / name).read_text()
    return text + "".join(map(text_of_model, re.findall(r'#\s*include\s*"(.+)"', text)))


def models() -> Iterator[Job]:
    tools = [subprocess.check_output(command) for command in (["spin", "-V"], ["cc", "--version"])]
    checker = Path(check.__file__).read_text()
    output = build_of("plain") / "model"
    for search in check.searches():
        inputs = hashlib.sha256(repr([tools, checker, search, text_of_model(search.model)]).encode())
        yield Job("model", search.name,
                  module("tests.model.check", search.name, "--exactly", "--output", output), Kind.UNTIMED,
                  seconds=15 if search.expected == "holds" else 3, scratch=output, inputs=inputs.hexdigest(),
                  source=f"tests/model/{search.model}")


def mutants(*options: object) -> Job:
    """They are one job, since they share what they compile. It takes what the others leave of every core."""
    command = module("tests.planting.mutants", "--build", build_of("plain"), *options)
    return Job("mutants", "all", ["nice", "-n", "19", *command], Kind.UNTIMED, cores=0, seconds=1000,
               scratch=build_of("plain") / "mutated")


def fuzzers(seed: int, runs: int) -> list[Job]:
    return [Job("fuzz", target, ["make", "--old-file=fuzzers", f"fuzz-{target}", f"SEED={seed}",
                                 "FUZZ_SECONDS=90", f"FUZZ_RUNS={runs}"], Kind.UNTIMED, seconds=90)
            for target in from_makefile("FUZZ_TARGETS").split()]


def seeds(first: int, count: int) -> list[Job]:
    return [Job("sim", f"from-{start}", [str(build_of("plain") / "pagepool-sim"), f"--first={first + start}",
                                         f"--seeds={min(SEEDS_A_JOB, count - start)}", "--jobs=1"],
                Kind.UNTIMED, seconds=25) for start in range(0, count, SEEDS_A_JOB)]
