"""The arithmetic and the verdicts of `make bench-tarnby`, on made-up records."""

import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/benchmarks"))

from harness import load, slots, tarnby, verdicts  # noqa: E402


def record(waits_us, late_us=10, each=100):
    """A generator's output, with one slice for each second and `each` accesses in it."""
    slices = [{"all": [[wait, each]], "watched": [[wait, each]], "late": [[late_us, each]]}
              for wait in waits_us]
    return load.Result({"started_s": 1000, "duration_s": len(slices), "slice_s": 1, "slices": slices})


def test_the_full_size_gives_every_process_cores_of_its_own():
    seats = tarnby.seat(tarnby.FULL, list(range(32)))
    pool = seats.pool
    groups = [*pool.servers, pool.control, pool.clients, seats.observer_agent, seats.observer, seats.direct]
    assert sorted(core for group in groups for core in group) == list(range(32))
    assert len(pool.servers) == tarnby.FULL.servers + 1
    assert seats.apart


def test_the_wide_shape_gives_each_of_its_servers_a_core():
    seats = tarnby.seat(tarnby.WIDE, list(range(32)), tarnby.TIGHT)
    assert seats.pool.servers == [[core] for core in range(24)]
    assert seats.apart


def test_a_small_machine_is_known_to_be_shared():
    assert not tarnby.seat(tarnby.SMALL, list(range(8))).apart


def test_the_servers_that_are_left_are_as_full_as_tarnbys():
    shape = tarnby.FULL
    assert 2 * shape.pages * 4096 / (4 * shape.server_bytes) == pytest.approx(0.96, abs=1e-4)


def test_all_clients_together_read_four_times_in_five():
    shares = ((tarnby.OBSERVER_SHARE, 0.8), (tarnby.GUESTS_SHARE, tarnby.GUESTS_READS),
              (tarnby.DIRECT_SHARE, tarnby.DIRECT_READS))
    assert sum(share * reads for share, reads in shares) == pytest.approx(0.8)


def test_a_rate_is_scaled_by_the_link():
    assert tarnby.FULL.minutes_at_tarnby(27_127) == pytest.approx(15, abs=0.01)
    assert tarnby.FULL.copies_per_s(15) == 27_127


def test_the_slice_in_which_an_event_begins_counts_against_it():
    waits = verdicts.waits(record([200] * 7 + [9000, 300, 300] + [250] * 3), 1007.9, 1010)
    assert (waits["p99_before"], waits["p99"], waits["p99_after"], waits["max_ms"]) == (200, 9000, 250, 9)
    assert waits["p99_ratio"] == 45
    assert waits["valid"]


def pairs_of_seconds(count):
    return [slots.Pair((1000 + at, 1001 + at), (1001 + at, 1002 + at)) for at in range(0, 2 * count, 2)]


def test_slots_show_a_tenth_while_the_tail_drifts_by_more():
    drifting = [wait for paused in range(200, 400, 10) for wait in (paused, paused * 1.1)]
    found = slots.compare(record(drifting), "watched", pairs_of_seconds(20))
    assert (found["low"], found["over_paused"], found["high"]) == pytest.approx((1.1, 1.1, 1.1))


def test_one_disturbed_slot_widens_the_bounds():
    found = slots.compare(record([200, 9000] + [200, 200] * 19), "watched", pairs_of_seconds(20))
    assert (found["low"], found["high"]) == (1, 45)


def test_a_late_observer_is_not_believed():
    assert not verdicts.waits(record([200] * 13, late_us=101), 1007, 1010)["valid"]


@pytest.mark.parametrize("each, late_us, valid", [(100, 10, True), (96, 10, False), (100, 2000, False)])
def test_a_crowd_must_offer_its_whole_rate_on_time(each, late_us, valid):
    results = [record([200] * 10, late_us, each)] * 2
    assert verdicts.crowd_figures(results, 200, 1001.4, 1008.4, 1000)["valid"] == valid
