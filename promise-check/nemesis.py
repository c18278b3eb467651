"""Seeded faults. Each track is a thread with its own random numbers, so faults of different tracks overlap.

A seed fixes each track's choices, but not their timing against the processes.
"""

import contextlib
import random
import shutil
import signal
import threading
import time
import traceback

from cluster import AGENT, DIRECTORIES, HOSTS, MACHINES, PAGES, ROOMY, SERVERS, address

ROLES = dict(zip(HOSTS, ["mixed", "mixed", "mixed", "mixed", "flood", "owner", "batches", "python", "nbd", "idle", "late",
                          "patient"]))
QUIET, RACE, SPRAY, LOOK = 0, 1, 2, 4  # What the recorders' aimed threads do.
SEALING, CACHED = 1, 2
PAST_LEASE = 5.6  # And before TCP's retransmission at about 6.5 s.
LOSSY = "numgen random mod 100 < 25 drop"
RESET = "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"

# The mean seconds of rest between one track's faults. Their number is odd, so that each meets odd and even seeds.
MOVES = {"move": 0.02, "drain": 0.3}
PROFILES = {
    "crashes": {**MOVES, "crash": 1, "pause": 3, "cut": 3, "control": 5, "host": 1, "agent": 4},
    "returns": {"stall": 0.1, "host": 6},
    "cuts": {**MOVES, "crash": 6, "pause": 1, "cut": 0.7, "flicker": 0.2, "host": 3, "agent": 4},
    "promotions": {"old_lease": 0.3, "stall": 1.5, "move": 0.2},
    "control": {**MOVES, "crash": 2, "pause": 5, "cut": 4, "control": 0.7, "host": 2, "agent": 3},
    "guests": {"move": 0.05, "drain": 2, "crash": 3, "pause": 3, "host": 0.5, "guest": 1, "agent": 0.8,
               "flicker": 1},
    "pauses": {**MOVES, "crash": 0.3, "pause": 0.5, "pause_too": 1, "cut": 1.5, "host": 4},
    "rough_returns": {**MOVES, "stall": 0.1, "old_lease": 3, "pause": 3, "cut": 3, "control": 5, "agent": 4},
    "everything": {**MOVES, "crash": 1, "pause": 1, "pause_too": 2, "cut": 1, "cut_too": 2, "control": 2, "host": 1,
                   "agent": 2},
    "links": {**MOVES, "snap": 0.03, "snap_too": 0.1, "crash": 1.5, "pause": 3},
    "backup_moves": {"backup_move": 0.05, "snap": 1},
    "drain_restarts": {"move": 0.05, "rough_drain": 0.1, "agent": 2, "snap": 1},
    "damage": {**MOVES, "damage": 0.1, "host": 4},
    "rot": {**MOVES, "rot": 0.2, "crash": 2, "pause": 1, "snap": 0.5},
    "rotten_returns": {"move": 0.1, "rot": 0.2, "stall": 0.1},
    "full": {**MOVES, "crash": 1, "pause": 0.7, "cut": 2, "snap": 0.5},
    "full_returns": {"move": 0.1, "stall": 0.1, "pause": 3},
    "full_backup_moves": {"backup_move": 0.05, "pause": 1.5},
    "full_and_crashing": {"move": 0.05, "any_crash": 3, "pause": 0.5, "pause_too": 1},
    "two_crashes": {"two_crashes": 2, "host": 3},
    "any_crashes": {**MOVES, "any_crash": 1.5, "pause": 0.6, "pause_too": 1, "cut": 1.5},
    "three_servers": {"backup_move": 0.05, "move": 0.3},
    "four_servers": {"move": 0.05, "stall": 0.1, "pause": 1.5, "cut": 2, "snap": 0.5},
    "stay_dead": {**MOVES, "crash": 1, "pause": 0.6, "pause_too": 1.5, "cut": 2},
    "stay_dead_in_returns": {"move": 0.1, "stall": 0.1},
    "wire": {**MOVES, "garble": 0.05, "garble_too": 0.1, "crash": 3},
    "rot_and_wire": {**MOVES, "garble": 0.05, "rot": 0.2, "pause": 2, "crash": 2},
    "timeouts": {"move": 0.05, "absence": 0.3, "absence_too": 0.5, "agent": 3, "crash": 3, "control": 5},
    "one_at_a_time": {**MOVES, "one_fault": 0.5},
    "lasting_cut": {**MOVES, "lasting_cut": 5, "crash": 3, "pause": 3},
    "lasting_cut_in_returns": {"move": 0.1, "lasting_cut": 5, "stall": 0.1},
    "zones": {**MOVES, "zone": 0.5},
    "tight_zones": {"move": 0.05, "zone": 0.5},
    "tight": {"move": 0.02, "stall": 0.3, "pause": 2, "tight_drain": 1},
    "tight_crashes": {"move": 0.02, "crash": 0.5, "pause": 1, "cut": 2, "tight_drain": 1},
    "namesakes": {"move": 0.05, "namesake": 0.2, "pause": 2, "control": 6},
    "delays": {**MOVES, "delay": 0.1, "delay2": 0.3, "crash": 3, "host": 2},
    "delayed_returns": {"move": 0.05, "delay": 0.1, "delay2": 0.5, "stall": 0.3, "fences": 1},
    "fences": {**MOVES, "fences": 0.05, "fences_too": 0.1, "pause": 0.5, "pause_too": 1, "delay": 0.5, "crash": 2},
    "drifting_clocks": {"old_lease": 0.3, "stall": 1.5, "move": 0.1, "host": 0.5, "guest": 1, "agent": 3},
    "stopped_clocks": {**MOVES, "still": 0.3, "still_too": 1, "crash": 3, "cut": 3},
    "stopped_host_clocks": {"move": 0.05, "still_host": 0.1, "still_host_too": 0.5, "crash": 2, "pause": 2},
    "retuned": {"old_lease": 0.3, "stall": 1.5, "move": 0.1, "retune": 0.3, "delay": 1},
    "rough_zones": {**MOVES, "zone": 0.3, "pause": 1.5, "delay": 1, "fences": 1},
    "stopped_machine_clocks": {"move": 0.05, "still_machine": 0.5, "crash": 1.5, "pause": 1},
    "delayed_links": {**MOVES, "snap": 0.03, "delay": 0.02, "delay2": 0.05, "crash": 2},
    "reuse": {**MOVES, "pause": 2},
    "haste": {**MOVES, "pause": 2},
}
# What a profile's faults explain, beside the statuses that any may give.
ALLOWED = {"rot": ["corrupt"], "rotten_returns": ["corrupt"], "rot_and_wire": ["corrupt"],
           "full": ["no_space"], "full_returns": ["no_space"], "full_backup_moves": ["no_space"],
           "full_and_crashing": ["no_space", "lost"],
           "two_crashes": ["lost"], "any_crashes": ["lost"], "timeouts": ["forgotten doubts"]}
SETTINGS = {"timeouts": ["host_retirement=5s"]}
FIRST_SERVERS = {"three_servers": 3, "four_servers": 4}  # Otherwise five.
HABITS = {"reuse": 1, "haste": 2}  # See Habit in recorder.cpp.
# What follows a server's stall, and when: while it is away, as it comes back, or once it is whole.
SEQUELS = ["none", "crash_partner_while_away", "crash_partner_while_away", "crash_partner_in_return",
           "crash_partner_in_return", "crash_partner_once_whole", "crash_partner_once_whole", "crash_witness_in_return",
           "crash_itself_in_return", "pause_partner_in_return", "pause_itself_in_return", "pause_witness_crash_partner",
           "kill_leader_in_return", "flap_then_crash_partner_in_return"]


def both_ways(some, others):
    return [pair for a in some for b in others for pair in ((a, b), (b, a))]


def hot_page(which):
    return (time.monotonic_ns() // 3_000_000_000 * 7919 + which * (PAGES // 6 + 1)) % PAGES


class Nemesis:
    def __init__(self, cluster, seed, profile):
        self.pool, self.seed, self.profile = cluster, seed, profile
        self.aiming, self.directories = threading.Lock(), threading.Lock()
        self.over = threading.Event()
        self.taken, self.lock = set(), threading.Lock()
        self.cut_for_good = None
        self.unrepaired, self.bad_disk, self.old_disks = False, False, {}
        self.failed, self.crashed_twice, self.rotten, self.dead = False, False, None, []

    def run(self, seconds):
        threads = [threading.Thread(target=self.track, args=item) for item in PROFILES[self.profile].items()]
        for thread in threads:
            thread.start()
        try:
            self.over.wait(seconds)
        finally:
            self.over.set()
            for thread in threads:
                thread.join()

    def track(self, name, rest):
        dice = random.Random(f"{self.seed} {name}")
        try:
            while not self.over.wait(dice.uniform(0, 2 * rest)):
                getattr(self, name.removesuffix("_too"))(dice)
        except Exception:
            traceback.print_exc()
            self.failed = True
            self.over.set()

    @contextlib.contextmanager
    def first_free(self, names):
        """The first of these processes that runs, and that no other track is stopping or starting, or None."""
        with self.lock:
            name = next((n for n in names if self.pool.alive(n) and n not in self.taken), None)
            self.taken.add(name)
        try:
            yield name
        finally:
            self.taken.discard(name)

    def server(self, dice):
        return self.first_free(dice.sample(SERVERS, len(SERVERS)))

    def freeze(self, names, seconds):
        for name in names:
            self.pool.signal(name, signal.SIGSTOP)
        self.over.wait(seconds)
        for name in names:
            self.pool.signal(name, signal.SIGCONT)

    def move(self, dice):
        page, to = hot_page(dice.randrange(6)), dice.choice(SERVERS)
        if self.pool.admin("move", "main", page, "--to", to, "--timeout", "500ms", timeout=1):
            self.pool.log("move", page=page, to=to)

    def drain(self, dice):
        pool = self.pool
        ending, batch = dice.choice(["cancel", "switch_off", "switch_off"]), dice.choice([1, 16, 256, 256])
        spare = next((s for s in SERVERS if s not in pool.processes and s not in {*self.taken, *self.dead}), None)
        if spare:
            pool.start(spare)
            pool.log("add", server=spare)
        with self.server(dice) as name:
            pass
        if not name:
            return
        words = ["replace", name, spare] if spare and spare != name and dice.random() < 0.4 else ["drain", name]
        pool.log("drain_begun", command=words, batch=batch)
        process = pool.processes.get(name)
        safe = pool.admin(*words, "--batch", batch, "--wait", timeout=2 if batch == 1 else 5)
        if safe:
            pool.log("drain_done", server=name)
        with self.lock:
            # This is not the one crash: the pool has said that the server is not needed.
            if safe and ending == "switch_off" and name not in self.taken and pool.processes.get(name) is process:
                pool.log("switch_off", server=name)
                return pool.kill(name)
        pool.admin("drain", name, "--cancel", timeout=2)
        pool.admin("rebalance", "--now", timeout=1)

    def await_repair(self):
        """P2 assumes that the last crash has been repaired. Only one track of a profile crashes servers."""
        while self.unrepaired and not self.over.wait(0.1):
            self.unrepaired = not self.pool.has_two_copies()
        while self.dead and not self.unrepaired:
            self.pool.start(self.dead.pop())
        return not self.unrepaired

    def restart(self, name, away):
        self.pool.log("server_kill", server=name, away=away)
        self.pool.kill(name)
        if self.profile.startswith("stay_dead"):  # A restart tells the pool that it is dead, and may hide a wait.
            self.dead.append(name)
        else:
            self.over.wait(away)
            self.pool.start(name)
        self.unrepaired = True

    def crash(self, dice):
        away = dice.choice([0, 0, 0.3, 1, 3])
        if self.await_repair():
            with self.server(dice) as name:
                if name:
                    self.restart(name, away)

    @contextlib.contextmanager
    def target(self, dice):
        """A run's first page, primary and backup, all kept from other tracks, or None."""
        with self.aiming:
            place = self.pool.admin("locate", "main", dice.randrange(PAGES), timeout=1) or {}
            with self.first_free([place.get("primary")]) as primary, self.first_free([place.get("backup")]) as backup:
                yield (place["first_page"], primary, backup) if primary and backup else None
            self.pool.aim(0, QUIET)

    def old_lease(self, dice):
        """Has a primary evicted while it still gets read leases, and keeps the news from it and from some readers."""
        pool, readers = self.pool, dice.choice([["h0"], ["h1"], ["h2"], ["h0", "h2"]])
        with self.target(dice) as target:
            if target:
                page, primary, backup = target
                pool.log("cut", shape="old_lease", page=page, names=[primary, backup, *readers])
                pool.log("aimed", shape="old_lease")
                pool.aim(page, RACE)
                self.over.wait(0.12)
                token = pool.cut(both_ways([primary], [m for m in SERVERS + DIRECTORIES if m != backup]) +
                                 both_ways(readers, [m for m in SERVERS + DIRECTORIES if m != primary]))
                self.over.wait(0.8)
                pool.heal(token)

    def stall(self, dice):
        """Stops a server with writes unfinished, lets it return with its memory, and adds a second fault.

        The pages that were being written are only read from then on, because a write would mend them.
        """
        pool, sequel = self.pool, dice.choice(SEQUELS)
        away, delay = dice.choice([0.3, 0.5, 0.8, 0.8, 1.2, 2, 3]), dice.choice([0, 0.01, 0.03, 0.06, 0.15])
        of_primary, deaf, held = dice.random() < 0.7, dice.random() < 0.75, dice.random() < 0.6
        if not self.await_repair():
            return
        with self.target(dice) as target:
            if not target:
                return
            page, primary, backup = target
            name, partner = (primary, backup) if of_primary else (backup, primary)
            pool.log("aimed", shape=sequel, page=page, partner=partner, held=held, delay=delay)
            pool.aim(page, SPRAY)
            self.over.wait(0.08)
            # Otherwise it finds its partner's last messages in its socket on waking, and the two copies agree.
            deafness = pool.cut([(partner, name)] if deaf else [])
            time.sleep(0.01)
            pool.log("server_pause", server=name, seconds=away)
            pool.signal(name, signal.SIGSTOP)
            pool.aim(page, LOOK)
            self.over.wait(away)
            place = "witness" in sequel and pool.admin("locate", "main", page, timeout=0.5)
            with self.first_free([place["incoming"]] if place else []) as witness:
                self.second_fault(sequel, name, partner, witness, delay, held, deafness)
            self.unrepaired = True
            if self.await_repair() and sequel == "crash_partner_once_whole":
                self.restart(partner, 0)
                self.await_repair()
            self.over.wait(0.15)

    def second_fault(self, sequel, name, partner, witness, delay, held, deafness):
        pool = self.pool
        if sequel == "pause_witness_crash_partner" and witness:
            pool.log("server_pause", server=witness, seconds=0.7)
            pool.signal(witness, signal.SIGSTOP)
            self.over.wait(0.7)
        if sequel in ("crash_partner_while_away", "pause_witness_crash_partner"):
            self.restart(partner, 0)
            self.over.wait(0.2 + delay)
        for _ in range(6 if sequel.startswith("flap") else 0):
            pool.signal(name, signal.SIGCONT)
            self.over.wait(0.02 + delay)
            pool.log("server_pause", server=name, seconds=0.45)
            pool.signal(name, signal.SIGSTOP)
            self.over.wait(0.45)
        # A return takes milliseconds. With its packets to the partner lost, it lasts until the second fault.
        token = pool.cut([(name, partner)] if held and sequel.endswith("in_return") else [])
        pool.heal(deafness)
        pool.signal(name, signal.SIGCONT)
        self.over.wait(delay + (0.05 if held else 0))
        pool.signal(witness, signal.SIGCONT)
        victim = {"partner": partner, "witness": witness, "itself": name}.get(sequel.split("_")[-3:][0])
        if victim and sequel.endswith("in_return"):
            if "crash" in sequel:
                self.restart(victim, 0)
            else:
                pool.log("server_pause", server=victim, seconds=0.7)
                self.freeze([victim], 0.7)
        if sequel == "kill_leader_in_return" and self.directories.acquire(blocking=False):
            leader = (pool.admin("status", timeout=1) or {"leader": "d0"})["leader"]
            pool.log("directory_kill", names=[leader])
            pool.kill(leader)
            pool.start(leader)
            self.directories.release()
        pool.heal(token)

    def pause(self, dice):
        seconds = dice.choice([0.08, 0.15, 0.2, 0.25, 0.3, 0.4, 0.6, 0.8, 1.5, 3])
        with self.server(dice) as name:
            if name:
                self.pool.log("server_pause", server=name, seconds=seconds)
                self.freeze([name], seconds)

    def cut(self, dice):
        one, two = dice.sample(SERVERS, 2)
        host, directory = dice.choice(HOSTS), dice.choice(DIRECTORIES)
        side = dice.sample(MACHINES, len(MACHINES) // 3)
        shapes = {
            "full": both_ways([one], MACHINES),
            "with_a_host": both_ways([one], SERVERS + DIRECTORIES) + both_ways([host], DIRECTORIES + [two]),
            "from_its_peers": both_ways([one], SERVERS + DIRECTORIES),
            "mute": [(one, other) for other in MACHINES],
            "deaf": [(other, one) for other in MACHINES],
            "two_servers": both_ways([one], [two]),
            "from_directories": both_ways([one, two], DIRECTORIES),
            "verdicts": [(d, one) for d in DIRECTORIES],
            "answers": [(s, h) for s in SERVERS for h in (host, "h4")],
            "directory": both_ways([directory], MACHINES),
            "halves": both_ways(side, [m for m in MACHINES if m not in side]),
        }
        shape, seconds = dice.choice(sorted(shapes)), dice.choice([0.2, 0.5, 0.9, 1.8, 3])
        verdict = dice.choice(["drop"] * 4 + [LOSSY, RESET])
        self.pool.log("cut", shape=shape, seconds=seconds, verdict=verdict, names=[one, two, host, directory], side=side)
        token = self.pool.cut(shapes[shape], verdict)
        self.over.wait(seconds)
        self.pool.heal(token)

    def one_fault(self, dice):
        """Any fault, and then none until the pool is whole, so that each long wait has one cause."""
        dice.choice([self.crash, self.pause, self.pause, self.cut, self.cut, self.cut, self.snap, self.control])(dice)
        self.pool.log("note", text="the fault is over")
        self.unrepaired = True
        self.await_repair()

    def lasting_cut(self, dice):
        """Breaks one link between servers for good. The pool must heal around it."""
        if not self.cut_for_good:
            one, two = dice.sample(SERVERS[:5], 2)
            pairs, verdict = dice.choice([[(one, two)], both_ways([one], [two])]), dice.choice(["drop", "drop", RESET])
            self.pool.log("cut", shape="for_good", pairs=pairs, verdict=verdict)
            self.cut_for_good = self.pool.cut(pairs, verdict)

    def snap(self, dice):
        """Resets the links between some servers, at one end or both. The other end's old link stays open."""
        one, others = dice.choice(SERVERS), dice.sample(SERVERS, dice.choice([1, 3, 7]))
        pairs = dice.choice([[(one, s) for s in others], [(s, one) for s in others], both_ways([one], others)])
        self.pool.log("snap", pairs=pairs)
        token = self.pool.cut(pairs, RESET)
        self.over.wait(dice.choice([0, 0, 0.02]))
        self.pool.heal(token)

    def garble(self, dice):
        """Overwrites a byte in some of one machine's packets. These links do not check TCP's checksum."""
        name, odds = dice.choice(SERVERS + ["h0", "h2", "h2", "h4", "h6", "h10"]), dice.choice([10, 50, 300])
        at = 32 + dice.randrange(dice.choice([32, 100, 220, 4200, 4200]))
        verdict = f"meta l4proto tcp numgen random mod {odds} == 0 @th,{at * 8},8 set {dice.randrange(256)}"
        self.pool.log("garble", name=name, verdict=verdict)
        token = self.pool.cut(both_ways([name], MACHINES), verdict)
        self.over.wait(1)
        self.pool.heal(token)

    def damage(self, dice):
        """Only one server's memory is bad, so each page has a sound copy unless a server is evicted."""
        self.rotten = self.rotten or dice.choice(SERVERS[:5])
        self.flip(self.rotten, dice)

    def rot(self, dice):
        self.flip(dice.choice(SERVERS), dice)

    def flip(self, name, dice):
        with contextlib.suppress(OSError, KeyError, IndexError):  # It may be killed meanwhile.
            self.pool.log("bits_flipped", server=name, pages=self.pool.flip_bits(name, dice, dice.choice([0, 50, 500])))

    def backup_move(self, dice):
        """Hurts the three parties to a backup's move, one after another, and crashes one of them at most."""
        pool = self.pool
        if not self.await_repair():
            return
        place = pool.admin("locate", "main", dice.randrange(PAGES), timeout=1) or {}
        leaving = place.get("backup")
        if not leaving or not pool.admin("drain", leaving, "--rate", dice.choice(["2MB/s", "10MB/s"])):
            return
        for _ in range(40):
            moves = [m for m in (pool.admin("status", timeout=1) or {"moves": []})["moves"]
                     if m["kind"] == "backup" and m["region"] == "main"]
            place = moves and pool.admin("locate", "main", moves[0]["first_page"], timeout=1) or {}
            parties = [place.get(role) for role in ("primary", "backup", "incoming")]
            if all(parties):
                self.hurt_parties(dice, place["first_page"], parties)
                break
            if self.over.wait(0.03):
                break
        pool.admin("drain", leaving, "--cancel")
        pool.admin("rebalance", "--now", timeout=1)

    def hurt_parties(self, dice, page, parties):
        pool, undo, crashed = self.pool, [], False
        pool.log("aimed", shape="backup_move", page=page, parties=parties)
        pool.aim(page, SPRAY)
        self.over.wait(0.08)
        primary, backup, incoming = parties
        hows = ["pause", "off", "deaf_to_one", "deaf_to_one", "no_directory", "crash", "undo"]
        steps = [(dice.choice(hows), *dice.sample(parties, 2), dice.choice([0, 0.03, 0.03, 0.3, 0.7]))
                 for _ in range(dice.randint(2, 6))]
        in_order = self.profile == "three_servers" and dice.random() < 0.6
        if in_order:
            # The new backup comes back as the only witness, with writes that the survivor never had.
            steps = [("deaf_to_one", backup, primary, 0.02), ("pause", incoming, None, 0), ("crash", primary, None, 1)]
        elif dice.random() < 0.5:
            # Writes reach only one of the two, which then misses the news of what became of the primary.
            deaf, hearing = dice.choice([(backup, incoming), (backup, incoming), (incoming, backup)])
            steps = [("deaf_to_one", deaf, primary, 0.02), (dice.choice(["no_directory", "off", "pause"]), hearing, None, 0),
                     (dice.choice(["crash", "crash", "off"]), primary, None, 1.2)]
        for how, name, other, rest in steps:
            pool.log("party_" + how, server=name, other=other)
            if how == "undo" and undo:
                undo.pop(dice.randrange(len(undo)))()
            elif how == "crash" and not crashed:
                crashed = True
                pool.kill(name)
                undo.append(lambda name=name: pool.start(name))
            elif how == "pause":
                pool.signal(name, signal.SIGSTOP)
                undo.append(lambda name=name: pool.signal(name, signal.SIGCONT))
            elif how not in ("undo", "crash"):
                token = pool.cut({"off": both_ways([name], MACHINES), "deaf_to_one": [(other, name)],
                                  "no_directory": both_ways([name], DIRECTORIES)}[how])
                undo.append(lambda token=token: pool.heal(token))
            self.over.wait(rest)
        pool.aim(page, SPRAY if in_order else dice.choice([SPRAY, LOOK]))
        for step in undo if in_order else dice.sample(undo, len(undo)):
            step()
            self.over.wait(0.4 if in_order else dice.choice([0, 0.05, 0.4]))
        self.unrepaired = True
        # Whichever copy has just been made now answers the writes that were left in doubt.
        if self.await_repair() and (in_order or dice.random() < 0.6):
            name = (pool.admin("locate", "main", page, timeout=1) or {}).get("primary")
            if name:
                self.restart(name, 0)
        pool.aim(0, QUIET)

    def rough_drain(self, dice):
        """Restarts a party to a drain. Once the server is safe to switch off, kills it and another together."""
        pool = self.pool
        if not self.await_repair():
            return
        name, other, third = dice.sample([s for s in SERVERS if pool.alive(s)], 3)
        if not pool.admin("drain", name, "--rate", "100MB/s"):
            return
        pool.log("drain_begun", command=["drain", name])
        self.over.wait(dice.uniform(0, 0.4))
        how = dice.choice(["itself", "other", "leader", "pause", "none"])
        if how == "leader":
            leader = (pool.admin("status", timeout=1) or {"leader": "d0"})["leader"]
            pool.log("directory_kill", names=[leader])
            pool.kill(leader)
            pool.start(leader)
        elif how == "pause":
            pool.log("server_pause", server=other, seconds=0.7)
            self.freeze([dice.choice([name, other])], 0.7)
            self.unrepaired = True
        elif how != "none":
            self.restart(name if how == "itself" else other, 0)
            self.over.wait(0.2)
        if pool.admin("drain", name, "--rate", "0", "--wait", timeout=8) and self.await_repair():
            pool.log("drain_done", server=name)
            pool.log("switch_off", server=name)
            pool.kill(name)
            self.restart(third, 0)
            pool.start(name)
        else:
            pool.admin("drain", name, "--cancel")
        pool.admin("rebalance", "--now", timeout=1)

    def two_crashes(self, dice):
        """Once in a run, with nothing moving, so that the pages that were on both are known."""
        pool = self.pool
        if self.crashed_twice or not pool.admin("rebalance", "--off") or self.over.wait(0.5):
            return
        runs = pool.layout()
        if not pool.has_two_copies() or any(run["incoming"] or run["target"] for run in runs):
            return
        self.crashed_twice, run = True, dice.choice(runs)
        names = [run["primary"], run["backup"]]
        pool.log("on_both", ranges=[[r["first_page"], r["first_page"] + r["pages"]] for r in runs
                                    if {r["primary"], r["backup"]} == set(names)])
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for name in names:
                pool.signal(name, number)
        for name in names:
            pool.log("server_kill", server=name)
            pool.kill(name)
        for name in names:
            time.sleep(dice.choice([0, 1, 2.5]))
            if dice.random() < 0.5 or not pool.admin("declare-dead", name, "--yes"):
                pool.start(name)

    def any_crash(self, dice):
        """Does not wait for the last one's repair. Pages may be lost, but none may read as an older value."""
        with self.server(dice) as name:
            if name:
                self.restart(name, dice.choice([0, 0, 0.3, 1]))

    def zone(self, dice):
        """Loses a whole zone, at a time when no page has both copies in one."""
        pool = self.pool
        if not self.await_repair():
            return
        status = pool.admin("status", "--check")
        if not status or status["pages_in_one_zone"]:
            return
        zone = dice.choice(sorted(set(pool.zones.values())))
        how, seconds = dice.choice(["kill", "power", "power", "pause", "cut"]), dice.choice([0.3, 1, 2.5, 4, 6])
        with contextlib.ExitStack() as stack:
            names = [n for n in SERVERS if pool.zones[n] == zone and stack.enter_context(self.first_free([n]))]
            beside = ["d" + zone[1]] * (dice.random() < 0.5)
            pool.log("server_kill", zone=zone, names=names + beside, how=how, seconds=seconds)
            token = pool.cut(both_ways(names + beside, [m for m in MACHINES if m not in names + beside]) if how in ("power", "cut") else [])
            everyone = names + beside + ["e" + zone[1]] * len(beside)
            for name in everyone if how != "cut" else []:
                pool.signal(name, signal.SIGSTOP if how == "pause" else signal.SIGKILL)
            self.over.wait(seconds)
            status = pool.admin("status", timeout=1) or {}
            pool.log("note", states={s["name"]: s["state"] for s in status.get("servers", [])},
                     **{key: status.get(key) for key in ("pages_unavailable", "evictions_stopped")})
            if how in ("kill", "power") and dice.random() < 0.5:
                for name in names:
                    pool.log("note", dead=name, said=pool.admin("declare-dead", name, "--yes", codes=(0, 1)))
                self.over.wait(dice.choice([0, 1]))
            pool.heal(token)
            for name in everyone:
                pool.signal(name, signal.SIGCONT)
                if how in ("kill", "power"):
                    pool.kill(name)
                    pool.start(name)
        self.unrepaired = True

    def tight_drain(self, dice):
        name = dice.choice(SERVERS[:5])
        self.pool.log("drain_begun", server=name, said=self.pool.admin("drain", name, "--use-reserve", "--wait", timeout=2))
        while self.pool.admin("drain", name, "--cancel", codes=(0, 1)) is None:
            pass
        self.pool.admin("rebalance", "--now", timeout=1)

    def namesake(self, dice):
        """Starts a second process under a server's name, elsewhere, and hurts each in turn."""
        pool = self.pool
        if not self.await_repair():
            return
        with self.server(dice) as name:
            if not name:
                return
            pool.log("server_pause", server=name, namesake=True)
            words = [pool.pagepool, "server", "--name", name, "--zone", name, *pool.size, "--shards", str(dice.randint(1, 3))]
            for _ in range(dice.randint(1, 3)):
                for hurt, machine in ((name, name), ("twin", ROOMY[0])):
                    how = dice.choice(["pause", "cut", "directory"])
                    token = pool.cut(both_ways([machine], {"cut": MACHINES, "directory": DIRECTORIES}.get(how, [])))
                    if how == "pause":
                        pool.signal(hurt, signal.SIGSTOP)
                    self.over.wait(dice.choice([0, 0.6]))
                    if hurt == name and not pool.alive("twin"):
                        pool.spawn("twin", ROOMY[0], words + ["--listen", f"{address(ROOMY[0])}:7000"])
                    if hurt != name and not pool.alive(name):
                        pool.start(name)
                    pool.log("note", hurt=hurt, how=how)
                    self.over.wait(dice.choice([0.5, 2.3, 3.3, 4.5]))
                    pool.heal(token)
                    pool.signal(hurt, signal.SIGCONT)
                    self.over.wait(dice.choice([0, 0.3]))
            self.unrepaired, end = True, time.monotonic() + 30
            while not pool.has_two_copies() and time.monotonic() < end:
                time.sleep(0.1)
            if time.monotonic() >= end:
                pool.log("breach", text="healing: not whole 30 s after a namesake", status=pool.admin("status"))
            pool.kill("twin")
            time.sleep(0.3)
            if not pool.alive(name):
                pool.start(name)

    def delay(self, dice, lane=1):
        one, two = dice.sample(SERVERS[:5], 2)
        host, leader = dice.choice(["h0", "h1", "h2", "h4", "h6", "h10"]), DIRECTORIES
        shapes = {"out": [(one, m) for m in MACHINES], "link": [(one, two)], "peers": [(one, s) for s in SERVERS],
                  "to_peer": [(s, one) for s in SERVERS], "reports": [(s, d) for d in leader for s in (one, two)],
                  "verdicts": [(d, s) for d in leader for s in (one, two)], "requests": [(host, one), (host, two)],
                  "answers": [(one, h) for h in HOSTS], "host": [(host, m) for m in MACHINES],
                  "news": [(d, h) for d in leader for h in HOSTS],
                  "deposed": [(one, m) for m in SERVERS + leader] + [(d, one) for d in leader]}
        shape, seconds = dice.choice(sorted(shapes)), dice.choice([0.05, 0.15, 0.4, 0.8, 1.8, 3])
        rate = dice.choice(["8kbit", "8kbit", "200kbit", "4mbit"])
        self.pool.log("cut", shape="delay_" + shape, seconds=seconds, rate=rate, names=[one, two, host])
        release = self.pool.delay(lane, shapes[shape], rate)
        self.over.wait(seconds)
        release()

    def delay2(self, dice):
        self.delay(dice, 2)

    def retune(self, dice):
        change = dice.choice(["read_lease=0s", "read_lease=5ms", "read_lease=300ms", "read_lease=1s", "return_wait=0s",
                              "return_wait=3s", "move_slice_pages=4", "move_slice_pages=1024", "revoke_deadline=5ms"])
        self.pool.log("note", set=change, done=bool(self.pool.admin("settings", "--set", change, timeout=1)))

    def fences(self, dice):
        self.hurt_host(dice, HOSTS[:5] + ["h6", "h10"], ["fence"])

    def stand_still(self, names, seconds):
        for name in names:
            self.pool.signal(name, signal.SIGSTOP)
        time.sleep(0.06)
        began = time.monotonic_ns()
        whole = not self.over.wait(seconds)
        for name in names:
            self.pool.miss(name, int((time.monotonic_ns() - began) * 0.95))
        return began if whole else None

    def still(self, dice):
        """A primary, and perhaps a reader or the leader, is paused and its clock misses the pause."""
        with self.server(dice) as name, self.first_free(dice.sample(["h0", "h1", "d0", "d1", "d2"], 1)) as other:
            names = [n for n in (name, other) if n]
            self.pool.log("server_pause", server=name, names=names, clock="stopped")
            began = time.monotonic_ns()
            token = self.pool.cut([(m, name) for m in SERVERS + DIRECTORIES if name and dice.random() < 0.9])
            self.stand_still(names, dice.choice([0.1, 0.4, 0.8, 1.5]))
            for n in names:
                self.pool.signal(n, signal.SIGCONT)
            self.over.wait(0.15)
            self.pool.heal(token)
            self.pool.hindered(names, began)

    def still_host(self, dice):
        with self.first_free(dice.sample(["h0", "h1", "h2", "h3", "h6", "h10"], 6)) as name:
            if name:
                first = time.monotonic_ns()
                if began := self.stand_still([name], PAST_LEASE + 0.3):
                    self.pool.log("host_long_pause", host=self.pool.numbers[name], began=began, clock="stopped")
                self.pool.signal(name, signal.SIGCONT)
                self.pool.hindered([name], first)
                self.over.wait(2)

    def still_machine(self, dice):
        """The agent and all its guests are paused together, and their clocks miss it."""
        pool, first = self.pool, time.monotonic_ns()
        names = [name for name in (*pool.guests, AGENT) if pool.alive(name)]
        if began := self.stand_still(names, PAST_LEASE + 0.3):
            for name in names[:-1]:
                pool.log("host_long_pause", host=pool.numbers[name], began=began, clock="stopped")
        for name in names:
            pool.signal(name, signal.SIGCONT)
        pool.hindered(names, first)
        self.over.wait(2)

    def flicker(self, dice):
        """Loses packets between servers as a seal begins, for about as long as the pool bears a silence."""
        senders, seconds = dice.sample(SERVERS, dice.choice([1, 3, 7])), dice.choice([0.03, 0.1, 0.2])
        self.pool.await_stage(SEALING)
        token = self.pool.cut([(sender, other) for sender in senders for other in SERVERS])
        self.pool.log("flicker", names=senders, seconds=seconds)
        self.over.wait(seconds)
        self.pool.heal(token)

    def control(self, dice):
        with self.directories:
            self.hurt_control(dice)

    def hurt_control(self, dice):
        pool = self.pool
        kind = dice.choice(["directory_kill", "directory_pause", "etcd_kill", "etcd_pause", "etcd_empty_disk",
                            "etcd_old_disk", "etcd_old_disk", "control_kill_all"])
        digit, seconds, aim = dice.choice("012"), dice.choice([0.1, 0.7, 1.5, 3]), dice.random()
        if kind.startswith("directory") and aim < 0.8:
            digit = (pool.admin("status", timeout=1) or {"leader": digit})["leader"][-1]
        if kind.endswith("disk"):
            # One bad disk at a time is what the pool promises to survive.
            if self.bad_disk and pool.etcd_voters() < 3:
                return
            if kind == "etcd_old_disk":
                digit = dice.choice(sorted(self.old_disks))
        names = ["e0", "e1", "e2", *DIRECTORIES] if kind == "control_kill_all" else [kind[0] + digit]
        if kind.endswith("disk") and aim < 0.3:
            names = ["e0", "e1", "e2"]
        pool.log(kind, names=names, member=digit, seconds=seconds)
        if kind.endswith("pause"):
            return self.freeze(names, seconds)
        for name in names:
            pool.kill(name)
        self.over.wait(seconds)
        if kind.endswith("disk"):
            self.bad_disk, disk = True, pool.folder / "etcd" / f"etcd{digit}"
            shutil.rmtree(disk)
            if kind == "etcd_old_disk":
                shutil.copytree(self.old_disks[digit], disk)
        for name in names:
            pool.start(name)

    def keep_old_disks(self):
        for digit in "012":
            self.pool.signal("e" + digit, signal.SIGSTOP)
            self.old_disks[digit] = self.pool.folder / "old" / digit
            shutil.copytree(self.pool.folder / "etcd" / f"etcd{digit}", self.old_disks[digit])
            self.pool.signal("e" + digit, signal.SIGCONT)

    def agent(self, dice):
        pool, kind = self.pool, dice.choice(["agent_kill", "agent_kill", "agent_pause", "agent_restart", "fence_agent"])
        seconds, guests = dice.choice([0, 0, 0.1, 0.5, 1.2, 1.8, 3, PAST_LEASE]), pool.true_guests()
        began = time.monotonic_ns()
        if kind == "fence_agent":
            mine = f":agent:{pool.processes[AGENT].pid}"
            for host in (pool.admin("hosts") or {"hosts": []})["hosts"]:
                if host["name"].endswith(mine) and pool.admin("fence", "--id", host["id"], timeout=4):
                    pool.log("agent_fence")
            return pool.hindered(pool.guests, began)
        pool.log(kind, seconds=seconds)
        pool.signal(AGENT, {"agent_kill": signal.SIGKILL, "agent_pause": signal.SIGSTOP}.get(kind, signal.SIGTERM))
        if kind != "agent_pause":
            pool.processes[AGENT].wait(15)
        time.sleep(0.03)
        gone = time.monotonic_ns()
        if not self.over.wait(seconds) and seconds == PAST_LEASE:
            for number in guests:
                pool.log("host_long_agent", host=number, began=gone)
        pool.signal(AGENT, signal.SIGCONT) if kind == "agent_pause" else pool.start(AGENT)
        pool.hindered(pool.guests, began)

    def absence(self, dice):
        """Keeps a host away for about as long as the pool waits before it retires one."""
        self.hurt_host(dice, ["h0", "h2", "h3", "h6", "h10", "h10"], ["long_pause", "long_cut", "long_mute"])

    def guest(self, dice):
        self.hurt_host(dice, ["h2", "h3"], ["long_pause", "long_pause", "pause", "fence"])

    def host(self, dice):
        self.hurt_host(dice, HOSTS[:5] + ["h6", "h10"],
                       ["kill", "pause", "long_pause", "long_cut", "long_mute", "long_cut_and_pause", "fence", "fence"])

    def hurt_host(self, dice, names, kinds):
        pool, kind, short = self.pool, dice.choice(kinds), dice.choice([0.1, 0.5, 2, 4.4])
        with self.first_free(dice.sample(names, len(names))) as name:
            if not name:
                return
            number, began = pool.numbers[name], time.monotonic_ns()
            if kind == "pause":
                pool.log("host_pause", host=number, seconds=short)
                self.freeze([name], short)
            elif kind == "kill":
                pool.log("host_kill", host=number)
                pool.kill(name)
            elif kind == "fence":
                self.fence(name, number, dice.choice(["mute", "cut_off", "cut_off", "paused", "in_touch"]))
            else:
                self.outlast_lease(name, number, kind, dice.uniform(0, 2) * (self.profile == "timeouts"))
            if kind.endswith("pause"):
                pool.hindered([name], began)
            if not pool.alive(name):
                pool.start_host(name, ROLES[name])

    def fence(self, name, number, how):
        """A mute host's writes wait in the network, and one that is cut off does not hear that its cache is recalled."""
        pool = self.pool
        pool.await_stage(CACHED)
        token = pool.cut({"mute": [(name, other) for other in MACHINES],
                          "cut_off": both_ways([name], MACHINES)}.get(how, []))
        if how == "paused":
            pool.signal(name, signal.SIGSTOP)
        time.sleep(0.05)
        pool.log("fence_asked", host=number)
        if pool.admin("fence", f"pc{number}", timeout=7):
            pool.log("host_fence", host=number, how=how)
        time.sleep(0.1)
        pool.signal(name, signal.SIGCONT)
        pool.heal(token)
        self.over.wait(1.5)
        pool.kill(name)

    def outlast_lease(self, name, number, kind, longer):
        pool, token = self.pool, None
        if kind != "long_pause":
            token = pool.cut([(name, other) for other in MACHINES] if kind == "long_mute"
                             else both_ways([name], MACHINES))
        if kind.endswith("pause"):
            time.sleep(0.03)
            pool.signal(name, signal.SIGSTOP)
            time.sleep(0.03)
        began = time.monotonic_ns()
        if not self.over.wait(PAST_LEASE + longer):
            pool.log("host_" + kind, host=number, began=began)
            listed = (pool.admin("hosts", "--all", timeout=1) if longer else None) or {}
            if any(host["name"] == f"pc{number}" for host in listed.get("timed_out", [])):
                pool.log("timed_out", host=number)
        if token:
            pool.heal(token)
        if kind == "long_cut_and_pause":
            self.over.wait(2)  # Its kernel now delivers what it had sent.
        pool.signal(name, signal.SIGCONT)
