from tests.open_bugs.bugs import Bug, cases_on_disk, disagreements, open_bugs
from tests.open_bugs.outcomes import Outcome, outcome_of, run_fails


def test_the_list_the_cases_and_the_pages_agree():
    assert disagreements(open_bugs(), cases_on_disk()) == []


def test_each_kind_of_disagreement_is_found():
    bugs, cases = open_bugs(), cases_on_disk()
    assert len(disagreements([*bugs, Bug("other", "new-bug", "It fails.")], cases)) == 2
    assert len(disagreements(bugs, cases | {"unlisted"})) == 1
    assert len(disagreements([*bugs, Bug("other", "new-bug", "It fails.")], cases | {"new_bug"})) == 1


def test_a_loss_must_be_in_the_readme_too():
    loss = Bug("losses", "new-bug", "It fails.", has_case=False)
    found = disagreements([loss, *open_bugs()], cases_on_disk())
    assert [problem.split()[0] for problem in found] == ["README.md", "docs/known-issues.md"]


def test_only_a_verdict_is_an_expected_failure():
    assert outcome_of(1, "step\nBUG: it hangs\n") is Outcome.EXPECTED
    assert outcome_of(0, "ok: it ends\n") is Outcome.PASSED
    for code, output in [
        (1, "BUG: it hangs\nTraceback\nKeyError: 'x'"),
        (2, "could not run: no pool"),
        (137, ""),
    ]:
        assert outcome_of(code, output) is Outcome.BROKEN
    assert outcome_of(2, "could not run: WRONG DATA at the end") is Outcome.WRONG


def test_chance_does_not_fail_a_run_but_wrong_data_or_a_broken_harness_does():
    assert not run_fails([Outcome.EXPECTED, Outcome.PASSED, Outcome.BROKEN, Outcome.SKIPPED])
    assert run_fails([Outcome.EXPECTED] * 40 + [Outcome.WRONG])
    assert run_fails([Outcome.BROKEN] * 3)
