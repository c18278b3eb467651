"""Release 0.1.0 cannot share a pool with a later one. These take the steps that CHANGELOG.md gives for it."""

import shutil
import subprocess
import textwrap
import time
from pathlib import Path

from tests.faults.harness.pool import DIRECTORIES, REGION, Json, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import PATIENCE, require, wait_for
from tests.upgrade.builds import ROOT
from tests.upgrade.programs import restart_from, start_from, use


def run_changelog_step(marker: str, build: Path, folder: Path) -> None:
    """Runs the block of shell in the changelog that has `marker`, as it is printed."""
    blocks = (ROOT / "CHANGELOG.md").read_text().split("```")[1::2]
    (script,) = (textwrap.dedent(block.removeprefix("sh\n")) for block in blocks if marker in block)
    subprocess.run(["bash", "-euo", "pipefail", "-c", f'PATH="$0:$PATH"\n{script}', build], cwd=folder,
                   check=True, timeout=PATIENCE)


def refusal(build: Path, *words: str) -> str:
    done = subprocess.run([build / "pagepool", *words], capture_output=True, text=True, timeout=PATIENCE)
    require(done.returncode != 0, f"pagepool {' '.join(words)} was not refused")
    return done.stderr


def sizes(regions: Json) -> dict[str, int]:
    return {region["name"]: region["pages"] for region in regions["regions"]}


def get_and_put(trial: Trial, new: Path) -> None:
    old, folder = trial.site.build, trial.site.folder
    pool = trial.start(Shape(servers=3))
    clients = trial.usual_load()
    pool.command("region", "create", "never-written", "--size", "12KiB")
    pool.command("region", "create", "my reads.v2", "--size", "1MiB")
    pool.command("put", "my reads.v2", str(ROOT / "LICENSE"))
    regions = sizes(pool.command("region", "list"))

    for words in (["status"], ["region", "list"],
                  ["server", "--name", "s9", "--listen", "127.0.0.1:7900", "--memory", "64MiB"]):
        require("pagepool 0.1.0" in refusal(new, *words), f"'{words[0]}' does not name the old release")

    # An operator who restarts one machine at a time by mistake must still be able to save the pages.
    for name in DIRECTORIES:
        restart_from(pool[name], new)
    wait_for("a directory to say why it waits", lambda: "too old" in pool["d0"].log_path.read_text())
    time.sleep(5)
    for name in DIRECTORIES:
        restart_from(pool[name], old)
    trial.settle()

    trial.stop(clients)
    before = {name: folder / f"{name}.before" for name in regions}
    for name, file in before.items():
        pool.command("get", name, str(file))
    run_changelog_step("pagepool get", old, folder)

    for name in [*pool.servers, *DIRECTORIES]:
        pool[name].kill()
    for name in DIRECTORIES:
        pool[f"etcd-{name}"].finish()
    shutil.rmtree(folder / "etcd")
    use(trial, new)
    for name in [*(f"etcd-{name}" for name in DIRECTORIES), *DIRECTORIES, *pool.servers]:
        start_from(pool[name], new)
    pool.await_health()
    require("version" in refusal(old, "status"), "the old command does not name the version")
    run_changelog_step("pagepool put", new, folder)

    require(sizes(pool.command("region", "list")) == regions, "the regions differ")
    for name, file in before.items():
        pool.command("get", name, str(folder / "after"))
        require((folder / "after").read_bytes() == file.read_bytes(), f"the bytes of {name} differ")
    require(any(before[REGION].read_bytes()), "the region was empty")
