"""A pool of real processes, in network namespaces that this module makes."""

import json
import mmap
import os
import random
import re
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

DIRECTORIES = ["d0", "d1", "d2"]
SERVERS = [f"s{i}" for i in range(int(os.environ.get("PC_SERVERS", 7)))]
ROOMY = [f"s{len(SERVERS) + i}" for i in range(2)]  # Added to a full pool at the end.
HOSTS = [f"h{i}" for i in range(12)]
MACHINES = DIRECTORIES + SERVERS + HOSTS + ROOMY
AGENT, AGENT_MACHINE = "agent", "h2"
PAGES = 32768


def index(machine):
    return MACHINES.index(machine) + 1


def address(machine):
    return f"10.77.0.{index(machine)}"


class Cluster:
    """With `one_clock`, servers and hosts share a namespace, and get their addresses by user id.

    That matters because in a VM the pool uses read leases only between processes of one network namespace.
    The hosts in `guests` all run on the agent's machine.
    """

    def __init__(self, pagepool, recorder, folder, seed, one_clock, guests=(), settings=()):
        self.pagepool, self.recorder, self.folder = str(pagepool), str(recorder), Path(folder)
        self.seed, self.one_clock, self.guests, self.settings = seed, one_clock, guests, settings
        self.size, self.allowed = ["--memory", "512MiB"], set()
        self.zones, self.clock, self.shaped = {}, None, set()
        self.prefix = f"pc{os.getpid()}"
        self.namespaces, self.processes, self.cuts = [], {}, {}
        self.lock = threading.RLock()
        self.recorders, self.numbers = 0, {}
        self.folder.mkdir(parents=True)
        self.events = open(self.folder / "events.jsonl", "w", buffering=1)
        (self.folder / "saved").mkdir()
        with open(self.folder / "board", "w+b") as board:
            board.truncate(4096)
            self.board = mmap.mmap(board.fileno(), 4096)

    def aim(self, page, mode):
        """Steers the recorders' aimed threads."""
        self.board[:16] = struct.pack("QQ", page, mode)

    def set_habits(self, habits):
        self.board[56:64] = struct.pack("Q", habits)

    def wake_idle_host(self):
        self.board[64] = 1

    def allow(self, *statuses):
        """Tells the checker that this run's faults explain these statuses."""
        self.allowed.update(statuses)
        self.log("allow", statuses=statuses)

    def await_stage(self, stage):
        """Waits a while for the owner's region to reach a stage: see Board in recorder.cpp."""
        end = time.monotonic() + 1.5
        while self.board[16] != stage and time.monotonic() < end:
            time.sleep(0.002)

    def machine(self, name):
        return AGENT_MACHINE if name == AGENT or name in self.guests else name

    def hosts_on(self, machines):
        return [host for host in HOSTS if self.machine(host) in machines]

    def hindered(self, hosts, began):
        """Gives these hosts a cause for losing their leases, from `began` until now."""
        for host in hosts:
            if host in self.numbers:
                self.log("hindered", host=self.numbers[host], began=began)

    def log(self, what, **fields):
        with self.lock:
            self.events.write(json.dumps({"t": time.monotonic_ns(), "what": what, **fields}) + "\n")

    def shares(self, machine):
        return self.one_clock and machine in SERVERS + HOSTS

    def namespace(self, machine):
        return f"{self.prefix}-{'all' if self.shares(machine) else machine}"

    def wire(self):
        def ip(namespace, *lines):
            subprocess.run(["ip", "-n", namespace, "-batch", "-"], input="\n".join(lines), text=True, check=True)

        hub = self.namespace("hub")
        for namespace in dict.fromkeys([hub, *map(self.namespace, MACHINES)]):
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            self.namespaces.append(namespace)
            if namespace == hub:
                ip(hub, "link set lo up", "link add br0 type bridge", "addr add 10.77.0.250/24 dev br0",
                   "link set br0 up")
                continue
            port = f"port{len(self.namespaces)}"
            ip(hub, f"link add {port} type veth peer name eth0 netns {namespace}", f"link set {port} master br0 up")
            ip(namespace, "link set lo up", "link set eth0 up")
        for machine in MACHINES:
            ip(self.namespace(machine), f"addr add {address(machine)}/24 dev eth0")
        if self.one_clock:
            lines = ["rule add pref 1000 lookup local", "rule del pref 0"]
            for machine in SERVERS + HOSTS:
                table, user = 100 + index(machine), 61000 + index(machine)
                lines += [f"rule add pref {table} iif lo uidrange {user}-{user} lookup {table}",
                          f"route add 10.77.0.0/24 dev eth0 src {address(machine)} table {table}"]
                lines += [f"route add local {address(other)} dev lo src {address(machine)} table {table}"
                          for other in SERVERS + HOSTS]
            ip(self.namespace("s0"), *lines)

    def cut(self, pairs, verdict="drop"):
        """Applies `verdict` to the packets of each (from, to) pair on arrival. Returns what heal() takes."""
        pairs = {(self.machine(a), self.machine(b)) for a, b in pairs}
        with self.lock:
            token = time.monotonic_ns()
            self.cuts[token] = [(a, b, verdict) for a, b in pairs if a != b]
            self.load_rules({b for _, b in pairs})
        return token

    def heal(self, token):
        with self.lock:
            cut = self.cuts.pop(token)
            self.load_rules({b for _, b, _ in cut})
        self.hindered(self.hosts_on({m for a, b, _ in cut if a in SERVERS or b in SERVERS for m in (a, b)}), token)

    def miss(self, name, nanoseconds):
        """Takes time off the clock of a process that is stopped."""
        with open(self.folder / f"{name}.clock", "r+b", 0) as file:
            missed = struct.unpack("qqq", file.read(24))[2]
            os.pwrite(file.fileno(), struct.pack("q", missed + nanoseconds), 16)

    def tc(self, namespace, lines):
        subprocess.run(["tc", "-n", namespace, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def delay(self, lane, pairs, rate):
        """Queues the packets of these pairs, and loses none. Returns a function that lets them all go."""
        began, ways = time.monotonic_ns(), {}
        pairs = {(self.machine(a), self.machine(b)) for a, b in pairs}
        for a, b in pairs:
            if a != b:
                ways.setdefault((self.namespace(a), "lo" if self.shares(a) and self.shares(b) else "eth0"), []).append((a, b))
        queue = "qdisc replace dev {} parent 1:{} handle 1{}: tbf rate {} burst {} limit 200mb"
        for (namespace, dev), some in ways.items():
            with self.lock:
                if (namespace, dev) not in self.shaped:
                    self.shaped.add((namespace, dev))
                    self.tc(namespace, [f"qdisc add dev {dev} root handle 1: htb direct_qlen 100000"] + [
                        f"class add dev {dev} parent 1: classid 1:{n} htb rate 50gbit burst 10mb cburst 10mb quantum 60000" for n in (1, 2)])
            self.tc(namespace, [queue.format(dev, lane, lane, rate, 70000 if dev == "lo" else 1600)] + [
                f"filter add dev {dev} parent 1: protocol ip prio {lane} u32 match ip src {address(a)} "
                f"match ip dst {address(b)} flowid 1:{lane}" for a, b in some])

        def release():
            for namespace, dev in ways:
                self.tc(namespace, [queue.format(dev, lane, lane, "20gbit", "10mb"), f"filter del dev {dev} parent 1: prio {lane}"])
            self.hindered(self.hosts_on({m for pair in pairs for m in pair}), began)
        return release

    def load_rules(self, machines):
        for namespace in {self.namespace(machine) for machine in machines}:
            rules = [f"ip saddr {address(a)} ip daddr {address(b)} {verdict}\n"
                     for cut in self.cuts.values() for a, b, verdict in cut if self.namespace(b) == namespace]
            text = "flush ruleset\ntable ip pc {\nchain arrivals {\ntype filter hook input priority 0\n%s}\n}\n"
            subprocess.run(["ip", "netns", "exec", namespace, "nft", "-f", "-"], input=text % "".join(rules),
                           text=True, check=True)

    def spawn(self, name, machine, words, output=None):
        command = ["ip", "netns", "exec", self.namespace(machine)]
        if self.shares(machine):
            command += ["setpriv", f"--reuid={61000 + index(machine)}", "--inh-caps=+dac_override",
                        "--ambient-caps=+dac_override"]
        environment = {"PATH": os.environ["PATH"], "PAGEPOOL_CONFIG": str(self.folder / "pool.toml"),
                       "PAGEPOOL_AGENT": "default" if name == AGENT or name in self.guests else "none"}
        if self.clock and name[0] != "e":
            file = self.folder / f"{name}.clock"
            if not file.exists():
                rate = random.Random(f"{self.seed} {machine}").choice([-45000, 45000])
                file.write_bytes(struct.pack("qqq", rate, time.clock_gettime_ns(time.CLOCK_BOOTTIME), 0))
            command += ["env", f"LD_PRELOAD={self.clock}", f"PC_CLOCK={file}"]
        with open(self.folder / f"{output or name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command + words, stdin=subprocess.DEVNULL, stdout=log,
                                                    stderr=log, env=environment, start_new_session=True)

    def start(self, name):
        """Starts s0, d0 or e0 (the etcd member beside d0), and so on, or the agent."""
        if name == AGENT:
            self.spawn(name, AGENT_MACHINE, [self.pagepool, "agent", "--config", str(self.folder / "host.toml"),
                                             "--cache", "64MiB"])
        elif name in SERVERS + ROOMY:
            size = self.size if name in SERVERS else ["--memory", "2GiB"]
            self.spawn(name, name, [self.pagepool, "server", "--name", name, "--zone", self.zones.get(name, name), *size,
                                    "--shards", str(1 + index(name) % 2), "--listen", f"{address(name)}:7000"])
        else:
            machine = "d" + name[1]
            self.spawn(name, machine, [self.pagepool, "etcd" if name[0] == "e" else "directory", "--name", machine])

    def start_host(self, name, role):
        with self.lock:
            self.recorders += 1
            number = self.numbers[name] = self.recorders
        words = [self.recorder, role, str(self.folder), str(number), str(self.seed), str(PAGES)]
        if role in ("python", "nbd"):
            words = ["/usr/bin/python3", "-B", str(Path(__file__).with_name("host.py")), *words[1:],
                     str(Path("build").resolve())]
        self.spawn(name, self.machine(name), words, output=f"host{number}")

    def true_guests(self):
        """The numbers of the hosts that use the agent. One that started while it was away does not."""
        listed = (self.admin("hosts", timeout=1) or {"hosts": []})["hosts"]
        numbers = {int(h["name"][2:]) for h in listed if h.get("agent") and h["name"].startswith("pc")}
        for number in numbers:
            self.log("guest", host=number)
        return numbers

    def alive(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal(self, name, number):
        if self.alive(name):
            try:
                os.killpg(self.processes[name].pid, number)
            except ProcessLookupError:
                pass

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        if name in self.processes:
            self.processes.pop(name).wait()

    def in_hub(self, words, timeout):
        try:
            return subprocess.run(["ip", "netns", "exec", self.namespace("hub"), *words], capture_output=True,
                                  text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return None

    def admin(self, *words, timeout=3, codes=(0,)):
        """Runs an operator's command. Returns its JSON, or None unless it ended in time with one of `codes`."""
        done = self.in_hub([self.pagepool, "--config", str(self.folder / "operator.toml"), "--json",
                            *map(str, words)], timeout)
        return json.loads(done.stdout) if done and done.returncode in codes else None

    def has_two_copies(self):
        """P2's test. The command also exits with 1 for a sick server, which is no risk to pages."""
        status = self.admin("status", "--check", codes=(0, 1)) or {}
        if any(kind in self.allowed and status.get("pages_" + kind) for kind in ("lost", "corrupt")):
            return not (status["pages_short_of_copies"] or status["pages_unavailable"] or status["unconfirmed_servers"])
        return bool(status.get("every_page_has_two_copies"))

    def layout(self):
        """The runs of the main region, as `locate` gives them."""
        runs, page = [], 0
        while page < PAGES and (run := self.admin("locate", "main", page)):
            runs.append(run)
            page = run["first_page"] + run["pages"]
        return runs

    def flip_bits(self, name, dice, count):
        """Damages some of a server's pages, and every one that is being written. Returns how many."""
        proc = Path(f"/proc/{self.processes[name].pid}")
        mappings = re.findall(r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", (proc / "smaps").read_text())
        frames = []
        with open(proc / "mem", "r+b", 0) as memory, open(proc / "pagemap", "rb", 0) as pagemap:
            # A server asks for huge pages only where it keeps frames.
            for first, end in [(int(a, 16), int(b, 16)) for a, b, flags in mappings if "hg" in flags]:
                entries = os.pread(pagemap.fileno(), (end - first) // 512, first // 512)
                frames += [first + i * 4096 for i, top in enumerate(entries[7::8]) if top & 0x80]
            starts = {frame: os.pread(memory.fileno(), 16, frame) for frame in frames}
            time.sleep(0.02)
            busy = [frame for frame in frames if os.pread(memory.fileno(), 16, frame) != starts[frame]]
            used = [frame for frame in frames if any(starts[frame])]
            chosen = busy + dice.sample(used, min(count, len(used)))
            for frame in chosen:
                at = frame + dice.choice([dice.randrange(16), dice.randrange(700), dice.randrange(4096)])
                os.pwrite(memory.fileno(), bytes([os.pread(memory.fileno(), 1, at)[0] ^ 1 << dice.randrange(8)]), at)
        return len(chosen)

    def etcd_voters(self):
        """How many members answer as healthy voters."""
        tls = next((p.parent for p in self.folder.glob("etcd/*/tls/key.pem")), self.folder)
        done = self.in_hub(["etcdctl", f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem",
                            "--command-timeout=1s", "--dial-timeout=1s", "endpoint", "health",
                            "--endpoints=" + ",".join(f"https://{address(d)}:7102" for d in DIRECTORIES)], 4)
        return (done.stdout + done.stderr).count("is healthy") if done else 0

    def up(self, servers):
        self.wire()
        subprocess.run([self.pagepool, "init", "--dir", self.folder, "--etcd-data", self.folder / "etcd",
                        *[f"--directory={address(d)}:7100" for d in DIRECTORIES]], check=True, capture_output=True)
        lines = "".join('%s = "%s"\n' % tuple(setting.split("=")) for setting in self.settings)
        for file in self.folder.glob("*.toml") if lines else []:
            text = file.read_text()
            file.write_text(text + ("" if "\n[settings]" in text else "\n[settings]\n") + lines)
        for name in ["e0", "e1", "e2", *DIRECTORIES, *servers]:
            self.start(name)
        end = time.monotonic() + 60
        while sum(s["state"] == "up" for s in (self.admin("status") or {}).get("servers", [])) < len(servers):
            if time.monotonic() > end:
                raise RuntimeError(f"the pool did not start; see {self.folder}")
            time.sleep(0.2)
        if not self.admin("region", "create", "main", "--size", PAGES * 4096, timeout=15):
            raise RuntimeError(f"could not create the region; see {self.folder}")
        if self.guests:
            self.start(AGENT)
        while self.guests and not any(":agent:" in h["name"] for h in (self.admin("hosts") or {"hosts": []})["hosts"]):
            if time.monotonic() > end:
                raise RuntimeError(f"the agent did not start; see {self.folder}")

    def down(self):
        for name in list(self.processes):
            self.kill(name)
        for namespace in self.namespaces:
            subprocess.run(["ip", "netns", "del", namespace])
        self.events.close()
