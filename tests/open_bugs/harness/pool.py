"""A pool that `pagepool up` starts, driven only through the command line."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from signal import SIGKILL
from typing import Any

from tests.open_bugs.harness.checks import need, require

BUILD = Path(os.environ.get("PAGEPOOL_BUILD_DIR", "build")).resolve()
BINARY = BUILD / "pagepool"
SMALL = ("--directories", 1, "--servers", 3, "--shards", 1, "--memory", "256MiB", "--set", "busy_poll=0s")


class Pool:
    """fill() gives region `r` random bytes."""

    SIZE = 256 << 20

    def __init__(self, folder: Path):
        self.folder = folder
        self.config = folder / "pool/pool.toml"
        self.content = b""

    def attempt(self, *words: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [BINARY, *map(str, words)], env=self.environment(), capture_output=True, text=True, timeout=120
        )

    def environment(self) -> dict[str, str]:
        return {**os.environ, "PAGEPOOL_CONFIG": str(self.config)}

    def run(self, *words: object) -> str:
        done = self.attempt(*words)
        require(done.returncode == 0, f"pagepool {words[0]} failed: {done.stderr.strip()[-150:]}")
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.attempt("status", "--json").stdout or "{}")

    def states(self) -> dict[str, str]:
        return {server["name"]: server["state"] for server in self.status().get("servers", [])}

    def need_up(self, count: int) -> None:
        need("pool", lambda: list(self.states().values()) == ["up"] * count, 60)

    def is_well(self) -> bool:
        return self.attempt("status", "--check").returncode == 0

    def need_repair(self) -> None:
        need("repair", lambda: self.evicted() and self.status()["pages_short_of_copies"] == 0)

    def terms(self) -> int:
        """How often a directory has begun to lead."""
        return self.directories_logs().count("leading from")

    def is_led(self) -> bool:
        """Whether a directory leads, and can commit."""
        return self.attempt("region", "create", f"r{os.urandom(4).hex()}", "--size", 4096).returncode == 0

    def hosts(self) -> Any:
        return json.loads(self.run("hosts", "--json"))["hosts"]

    def copies(self) -> dict[str, int]:
        return {server["name"]: server["copies"] for server in self.status()["servers"]}

    def locate(self, page: int, region: str = "r") -> Any:
        return json.loads(self.run("locate", region, page, "--json"))

    def holders(self, page: int, region: str = "r") -> tuple[str, str]:
        place = self.locate(page, region)
        return place["primary"], place["backup"]

    def pid(self, name: str) -> int:
        return int((self.config.parent / f"{name}.pid").read_text())

    def signal(self, name: str, number: int) -> None:
        """SIGKILL stands for the loss of a machine, so it takes a server's memory too."""
        if number == SIGKILL:
            pool = tomllib.loads(self.config.read_text())["pool"]
            for folder in Path("/dev/shm").glob(f"pagepool-{pool}-*-{name}"):
                shutil.rmtree(folder)
        os.kill(self.pid(name), number)

    def log(self, name: str) -> str:
        return (self.config.parent / f"{name}.log").read_text(errors="replace")

    def directories_logs(self) -> str:
        return "".join(self.log(file.stem) for file in sorted(self.config.parent.glob("d?.log")))

    def evictions(self) -> list[tuple[str, str]]:
        """Each server, with the reason."""
        return re.findall(r"evicting (\w+): (.*)", self.directories_logs())

    def evicted(self) -> list[str]:
        return [name for name, _ in self.evictions()]

    def put(self, region: str, size: int) -> bytes:
        content = os.urandom(size)
        (self.folder / "in").write_bytes(content)
        self.run("put", region, self.folder / "in")
        return content

    def fill(self) -> None:
        self.content = self.put("r", self.SIZE)

    def fill_for_bench(self, region: str, size: str) -> None:
        self.run("bench", "--region", region, "--size", size, "--fill-only", "--timeout", "20s")

    def check(self, when: str) -> None:
        self.run("get", "r", self.folder / "out")
        require((self.folder / "out").read_bytes() == self.content, f"WRONG DATA {when}")


@contextlib.contextmanager
def bare_pool(*options: object) -> Iterator[Pool]:
    pool = Pool(Path(tempfile.mkdtemp()))
    pool.run("up", "--dir", pool.config.parent, *options)
    try:
        yield pool
    finally:
        pool.attempt("down", "--dir", pool.config.parent)


def small_pool(
    servers: int = 4, directories: int = 1, *more: object
) -> "contextlib.AbstractContextManager[Pool]":
    return bare_pool(
        "--directories",
        directories,
        "--servers",
        servers,
        "--shards",
        1,
        "--memory",
        "128MiB",
        "--set",
        "busy_poll=0s",
        *more,
    )


def server_of(pool: Pool, name: str) -> Any:
    return next(server for server in pool.status()["servers"] if server["name"] == name)


def runs(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def resident_mb(pool: Pool, name: str) -> float:
    return int(Path(f"/proc/{pool.pid(name)}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024


def fetch(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as page:
        return str(page.read().decode())


def metric(pool: Pool, kind: str, name: str) -> float:
    """The sum of one metric over the pool's processes of one kind: `server` or `directory`."""
    plan = json.loads(next(pool.config.parent.glob("*.json")).read_text())
    pages = [fetch(f"http://{each['http']}/metrics") for each in plan["processes"] if each["command"] == kind]
    return sum(
        float(line.split()[-1]) for page in pages for line in page.splitlines() if line.startswith(name)
    )
