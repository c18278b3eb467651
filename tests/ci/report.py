"""Prints each result when it comes, and a summary at the end."""

import shlex
import subprocess
from collections import Counter
from dataclasses import replace

from tests.ci.jobs import ROOT, Result, Verdict
from tests.open_bugs.outcomes import Outcome, run_fails

# The summary is for a reader who is shown only the end of the output.
MOST_CHARACTERS = 1500
MOST_FAILURES = 8
MOST_LINES = 300


def show(result: Result) -> Result:
    text = (f"{result.began + result.seconds:4.0f} s {result.verdict.value:7} {result.job.name} "
            f"({result.seconds:.1f} s)")
    if result.failed:
        lines = result.output().splitlines()[-MOST_LINES:]
        text += f". Its cores were busy {result.cpu_seconds:.1f} s, and stolen {result.stolen_seconds:.1f} s"
        text = "\n".join([text, f"$ {shlex.join(result.job.command)}", *lines, f"--- End of {result.log}"])
    print(text, flush=True)
    return result


def outcome_of(case: Result) -> Outcome:
    return next((each for each in Outcome if case.output().startswith(each.value)), Outcome.BROKEN)


def with_broken_cases(results: list[Result]) -> list[Result]:
    """The cases of open bugs that ended too early fail only if they are many."""
    outcomes = {each.job.name: outcome_of(each) for each in results if each.job.group == "open-bugs"}
    for name, outcome in outcomes.items():
        if outcome != Outcome.EXPECTED:
            print(f"{outcome.value}: {name}")
    verdict = Verdict.FAILED if run_fails(list(outcomes.values())) else Verdict.WARNING
    broken = {name for name, outcome in outcomes.items() if outcome == Outcome.BROKEN}
    return [replace(each, verdict=verdict) if each.job.name in broken and not each.failed else each
            for each in results]


def conclude(results: list[Result], last_words: str) -> int:
    """Returns the run's exit status."""
    results = with_broken_cases(results)
    for group in dict.fromkeys(each.job.group for each in results):
        members = [each for each in results if each.job.group == group]
        verdicts = Counter(each.verdict.value for each in members)
        print(f"{group:16}{min(each.began for each in members):5.0f} to"
              f"{max(each.began + each.seconds for each in members):5.0f} s,"
              f"{sum(each.seconds * each.cores for each in members):6.0f} core seconds: "
              + ", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common()))
    for each in (each for each in results if each.verdict == Verdict.WARNING):
        print(f"Warning: {each.job.name}. See {each.log}")
    failures = [each for each in results if each.failed]
    print(f"{len(results)} jobs, {len(failures)} failed. {last_words}", flush=True)
    shown = failures[:MOST_FAILURES]
    for each in shown:
        print(f"--- {each.job.name} {each.verdict.value}", flush=True)
        subprocess.run([ROOT / "tools/scripts/failures", each.log, str(MOST_CHARACTERS // len(shown))])
    return 1 if failures else 0
