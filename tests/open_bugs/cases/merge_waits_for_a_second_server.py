"""One of two servers is lost as the other crashes, which returns with every page. --control adds a third."""

from tests.open_bugs.harness.checks import CONTROL, judge, require
from tests.open_bugs.harness.last_copy import LastCopy

p = LastCopy()
p.resume(room_for_second_copies=CONTROL)
require(p.states()["s0"] == "up", "the server did not return")
judge(p.status(), at_most={"pages_unavailable": 0})
