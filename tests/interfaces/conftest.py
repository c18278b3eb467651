import os
from pathlib import Path

import pytest

from examples.demo.pool import Pool
from examples.demo.programs import Workshop
from tests.support.reports import reports_in

PATIENT_SETTINGS = ["silence=30s", "link_timeout=10s", "host_lease=30s"]


@pytest.fixture(scope="module")
def workshop(tmp_path_factory):
    build = Path(os.environ["PAGEPOOL_BUILD_DIR"]).resolve()
    scratch = tmp_path_factory.mktemp("workshop")
    yield Workshop(build, scratch)
    assert not reports_in(scratch.glob("*/*.log"))


@pytest.fixture(scope="module")
def pool(workshop):
    """Shared by a file's tests, which may stop its servers for a moment."""
    with Pool(workshop, 3, PATIENT_SETTINGS) as running:
        yield running
