import pytest

from tests.open_bugs.bugs import Bug, cases_on_disk, disagreements, one_line_each, open_bugs
from tests.open_bugs.outcomes import Outcome, outcome_of, run_fails


def test_the_list_the_cases_and_the_pages_agree():
    assert disagreements(open_bugs(), cases_on_disk()) == []


def test_each_kind_of_disagreement_is_found():
    bugs, cases = open_bugs(), cases_on_disk()
    assert len(disagreements([*bugs, Bug("other", "new-bug", "It fails.")], cases)) == 3
    assert len(disagreements(bugs, cases | {"unlisted"})) == 1
    assert len(disagreements([*bugs, Bug("other", "new-bug", "It fails.")], cases | {"new_bug"})) == 2


def test_a_loss_must_be_in_the_readme_too():
    loss = Bug("losses", "new-bug", "It fails.", has_case=False)
    found = disagreements([loss, *open_bugs()], cases_on_disk())
    assert [problem.split()[0] for problem in found] == ["README.md", "docs/known-issues.md"]


def test_the_readme_shows_losses_and_folds_each_other_kind():
    bugs = [Bug("losses", "a", "It loses."), Bug("hangs", "b", "It hangs."), Bug("hangs", "c", "It aborts.")]
    assert [line for line in one_line_each(bugs) if line][1:] == [
        "- It loses.", "<details><summary>Crashes and hangs</summary>", "- It hangs.", "- It aborts.",
        "</details>"]
    assert one_line_each(bugs[1:])[1].startswith("No open bug is known to lose data")


def test_a_text_that_is_too_long_for_a_line_is_refused():
    with pytest.raises(ValueError, match="long-winded"):
        one_line_each([Bug("other", "long-winded", "It fails. " * 17)])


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
