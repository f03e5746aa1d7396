"""A group that shrinks and grows under load, while its ranks, network and NICs fail. See docs/shrinking.md."""

import itertools
import json
import time
from collections.abc import Iterator, Sequence

import generation_record
from rails import NIC_FAULTS, Rails
from rig import Child, Event, Rig, events, freeze, kill, thaw, wait_for

SILENCE, TIMEOUT, PATIENCE, FAULTS_IN_A_JOB = 2, 8, 60, 5
DEATHS = ["kill", "kill rank 0", "kill several", "kill in a change", "kill after TCP resets"]
CUTS = ["cut", "cut in halves", "cut one way", "cut one pair"]
ORDERS = ["abort", "leave", "hang", "exclude"]
FROM_OUTSIDE = [*DEATHS, *CUTS, *NIC_FAULTS, "freeze", "kill while growing", "storm", "storm"]
KILL_IN_DOUBT = "kill in the last collective"
MAY_LEAVE_NO_QUORUM = ["storm", "late minority"]


class Job:
    """Its processes use the Python module or the C interface, at random. A new one may take a dead one's address."""

    sizes = (3, 4, 4, 5, 6, 8)
    anchor: int | None = None

    def __init__(self, rig: Rig, rails: Rails, size: int, name: str) -> None:
        self.rig, self.draw, self.rails, self.size = rig, rig.random, rails, size
        self.folder = rig.folder / name
        self.folder.mkdir()
        self.log = self.folder / "members.log"
        self.addresses = [f"{rails.ip(seat % len(rails.hosts))}:{9000 + seat}" for seat in range(size + 1)]
        self.plan = {
            "folder": str(self.folder),
            "founders": self.addresses[:size],
            "options": {"silence": SILENCE, "timeout": TIMEOUT},
            "elements": self.draw.choice([100, 20_000, 200_000]),
            "anchor": self.anchor,
            "depth": self.draw.choice([1, 3, 8]),
        }
        self.living: dict[int, Child] = {}
        self.seats: list[int] = []  # By process.
        self.tell(f"{size} ranks on {len(rails.hosts)} hosts with {rails.interfaces}: {self.plan}")

    def tell(self, text: str) -> None:
        with (self.folder / "faults.log").open("a") as story:
            print(f"{time.monotonic():.3f} {text}", file=story)

    def start(self, entry: list[object], **plan: object) -> Child:
        self.rig.through_c = self.draw.random() < 0.5
        return self.rig.start_client("member_client.py", self.log, None, entry, **plan)

    def fill(self) -> None:
        while len(self.living) < self.size:
            process, free = len(self.seats), set(range(self.size + 1)) - {self.seats[each] for each in self.living}
            self.seats.append(seat := process if process < self.size else self.draw.choice(sorted(free)))
            settings = {"INTERFACE": self.rails.interfaces, "SHARDS": self.draw.choice("122"), "SILENCE": f"{SILENCE}s"}
            entry = [*self.rails.entry(seat % len(self.rails.hosts)), "env"]
            entry += [f"TAKETURNS_{name}={value}" for name, value in settings.items()]
            own = {"process": process, "address": self.addresses[seat], "lanes": self.draw.choice([1, 4])}
            others = self.addresses[:seat] + self.addresses[seat + 1 :]
            self.living[process] = self.start(entry, others=others, **own, **self.plan)
            self.tell(f"start {own} with {settings} as {self.living[process].pid}")

    def some(self, most: int) -> list[int]:
        others = [process for process in self.living if process != self.anchor]
        return self.draw.sample(others, min(self.draw.randint(1, most), len(self.living) - 1))

    def kill(self, victims: list[int]) -> None:
        self.tell(f"kill {victims}")
        for victim in victims:
            self.living[victim].kill()
        for victim in victims:
            kill(self.living.pop(victim))

    def freeze(self, victims: list[int]) -> None:
        self.tell(f"freeze {victims}")
        for victim in victims:
            freeze(self.living[victim])

    def cut(self, how: str) -> None:
        hosts = self.draw.sample(range(len(self.rails.hosts)), len(self.rails.hosts))[: 2 if "pair" in how else None]
        middle = len(hosts) // 2 if how == "cut in halves" else self.draw.randrange(1, len(hosts))
        near, far = hosts[:middle], hosts[middle:]
        self.tell(f"{how}: from hosts {near} to {far}")
        self.rails.drop(self.rails.between(near, far), *[self.rails.between(far, near)] * (how != "cut one way"))

    def repair(self) -> None:
        self.tell("repair")
        self.rails.drop()
        for child in self.living.values():
            thaw(child)

    def working(self, since: float) -> list[Event]:
        """The places of a whole generation in which each member has succeeded since then, if there is one."""
        files = [self.folder / f"{process}.place" for process in self.living]
        places = [json.loads(file.read_text()) for file in files if file.exists()]
        latest = max((place["generation"] for place in places), default=0)
        places = [place for place in places if place["at"] > since and place["generation"] == latest]
        return places if places and len(places) == places[0]["size"] else []

    def settle(self, patience: float = PATIENCE) -> list[Event]:
        """Waits until all living processes work in one generation, and have done so twice."""
        deadline, last = time.monotonic() + patience, None
        while (since := time.monotonic()) < deadline and all(each.poll() is None for each in self.living.values()):
            wait_for(lambda: self.working(since), SILENCE)  # noqa: B023
            places = self.working(since)
            if len(places) == len(self.living):
                if last == places[0]["generation"]:
                    return places
                last = places[0]["generation"]
        return []

    def suffer_death(self, how: str, places: list[Event]) -> None:
        if how == "kill after TCP resets":
            (survivor,) = self.some(1)
            self.rails.reset_tcp(self.seats[survivor] % len(self.rails.hosts))
            time.sleep(7)  # A lost connection is dialled again every 5 s.
            self.kill([process for process in self.living if process != survivor])
        elif how == "kill rank 0":
            self.kill([place["process"] for place in places if place["rank"] == 0])
        else:
            self.kill(self.some(self.size - 1 if how == "kill several" else 1))
        if how == "kill in a change":
            time.sleep(self.draw.uniform(0.6, 0.9))
            self.kill(self.some(1))
        struck = time.monotonic()
        if self.settle():
            entered = max(each["at"] for each in events(self.log, "generation"))
            self.rig.measure("next generation after a kill", entered - struck, 2)

    def suffer_absence(self, how: str) -> None:
        """It ends just as the others give up, or else only once one side has gone on."""
        if how == "freeze":
            self.freeze(self.some((self.size - 1) // 2))
        else:
            self.cut(how)
        time.sleep(SILENCE + self.draw.uniform(-0.3, 0.4))
        if self.draw.random() < 0.6:
            since = time.monotonic()
            self.rig.expect(wait_for(lambda: self.working(since), PATIENCE), f"no side went on during a {how}")
        self.repair()

    def lose_nic(self, how: str, places: list[Event]) -> None:
        rails, host, nic = self.rails, self.draw.randrange(len(self.rails.hosts)), self.draw.choice(self.rails.nics)
        self.tell(f"eth{nic} of host {host}")
        struck = time.monotonic()
        rails.break_nic(host, nic, how)
        time.sleep(SILENCE + 0.5)
        after = self.settle()
        self.rig.expect(bool(after) and after[0]["generation"] == places[0]["generation"], f"{how}: the group failed")
        times = sorted(each["at"] for what in ("call", "step") for each in events(self.log, what))
        gaps = [later - earlier for earlier, later in itertools.pairwise(times) if later > struck]
        self.rig.measure("stall for a NIC", max(gaps, default=0), SILENCE)
        rails.restore(host, nic)
        self.repair()

    def storm(self) -> None:
        for _ in range(self.draw.randint(2, 5)):
            match self.draw.choice(["kill", "freeze", "cut", "cut one way", "repair"]):
                case "kill":
                    self.kill(self.some(2))
                    self.fill()
                case "freeze":
                    self.freeze(self.some(2))
                case "repair":
                    self.repair()
                case how:
                    self.cut(how)
            time.sleep(self.draw.choice([0.1, 0.8, SILENCE]) + self.draw.uniform(-0.05, 0.1))
        self.repair()

    def kill_while_growing(self) -> None:
        self.kill(self.some(1))
        if self.settle():
            (growing := self.folder / "growing").unlink(missing_ok=True)
            self.fill()
            wait_for(growing.exists, PATIENCE)
            time.sleep(self.draw.choice([0, self.draw.uniform(0.16, 0.22)]))  # Members wait 0.2 s for more newcomers.
            self.kill(self.some(1))

    def tempt_minority(self) -> None:
        """Ranks that were cut off ask late, when they have seen the others die and hear none of their survivors."""
        hosts = self.draw.sample(range(len(self.rails.hosts)), len(self.rails.hosts))
        near, far = hosts[: (len(hosts) - 1) // 2], hosts[(len(hosts) - 1) // 2 :]
        few = [process for process in self.living if self.seats[process] % len(hosts) in near]
        if not 0 < 2 * len(few) < self.size:
            return
        for process in few:
            (self.folder / f"{process}.wait").touch()
        self.tell(f"cut off {few}, which will ask late")
        self.rails.drop(self.rails.between(near, far), self.rails.between(far, near))
        since = time.monotonic() + 1
        self.rig.expect(wait_for(lambda: self.working(since), PATIENCE), "the majority did not go on")
        many = [process for process in self.living if process not in few]
        spared = self.draw.sample(many, self.draw.randrange(2))
        self.freeze(spared)
        self.kill([process for process in many if process not in spared])
        self.rails.drop()
        time.sleep(self.draw.uniform(1, 3))
        for process in few:
            (self.folder / f"{process}.go").touch()
        time.sleep(SILENCE + 1)
        self.repair()
        self.rig.counts["ranks that asked late"] += len(few)

    def give_order(self, order: str, places: list[Event]) -> None:
        (file := self.folder / f"{self.some(1)[0]}.{order}").touch()
        self.tell(file.name)
        last = places[0]["generation"]
        wait_for(lambda: any(place["generation"] > last for place in self.working(0)), PATIENCE)

    def suffer(self, fault: str, places: list[Event]) -> None:
        self.tell(f"--- {fault}, in generation {places[0]['generation']}")
        self.rig.counts[fault] += 1
        if fault in (*DEATHS, KILL_IN_DOUBT):
            self.suffer_death(fault, places)
        elif fault in NIC_FAULTS:
            self.lose_nic(fault, places)
        elif fault in ORDERS:
            self.give_order(fault, places)
        elif fault == "kill while growing":
            self.kill_while_growing()
        elif fault == "storm":
            self.storm()
        elif fault == "late minority":
            self.tempt_minority()
        else:
            self.suffer_absence(fault)

    def run(self, faults: Sequence[str]) -> None:
        rig = self.rig
        for fault in faults:
            self.fill()
            if not rig.expect(bool(places := self.settle()), "the group did not take in all processes"):
                return
            self.suffer(fault, places)
            if fault in MAY_LEAVE_NO_QUORUM and self.anchor is None and not self.settle(TIMEOUT + SILENCE):
                rig.counts[f"jobs given up after a {fault}"] += 1
                return
            if rig.faults or not (rig.expect(bool(self.settle()), f"no group after: {fault}") and rig.has_time()):
                return

    def judge(self) -> None:
        rig = self.rig
        rig.expect(all(each.poll() is None for each in self.living.values()), "a process CRASHED")
        rig.close()
        record = generation_record.read(self.log)
        rig.faults[:0] = generation_record.broken_promises(record)
        rig.counts["generations"] += len({each["generation"] for each in record["generation"]})
        for each in record["step"] + [call for call in record["call"] if call["took_effect"]]:
            rig.counts["failed calls that took effect" if each["error"] else "results"] += 1
        if rig.faults:
            rig.notes.append(f"See {self.folder}")


class AnchoredJob(Job):
    """Its first process goes on whatever befalls the others, even alone."""

    sizes = (2, 3, 4, 5, 6)
    anchor = 0

    def suffer_absence(self, how: str) -> None:
        if how != "freeze":
            return super().suffer_absence(how)
        self.freeze(frozen := self.draw.choice([[0], self.some(self.size - 1)]))
        time.sleep(SILENCE + self.draw.uniform(-0.3, 2))
        if frozen != [0]:
            since = time.monotonic()
            self.rig.expect(wait_for(lambda: self.working(since), PATIENCE), "the anchor did not go on")
        return self.repair()


class TrainingJob(Job):
    sizes = (3, 4, 5)

    def start(self, entry: list[object], **plan: object) -> Child:
        command = [*entry, self.rig.tools.torch_python, *self.rig.script("trainer_client.py", plan)]
        return self.rig.start(command, self.log, PYTHONPATH="")

    def suffer_death(self, how: str, places: list[Event]) -> None:
        """A kill at a random moment seldom leaves a step in doubt."""
        if how != KILL_IN_DOUBT:
            return super().suffer_death(how, places)
        (victim,), last = self.some(1), events(self.log, "step")[-1]["number"]
        (self.folder / f"{last + 200}.doubt").symlink_to(str(victim))
        wait_for(lambda: self.living[victim].poll() is not None, 2 * PATIENCE)
        return self.kill([victim])


def shuffled_for_ever(rig: Rig, faults: Sequence[str]) -> Iterator[str]:
    while True:
        yield from rig.random.sample(faults, len(faults))


def check(rig: Rig, kind: type[Job] = Job, faults: Sequence[str] = (*FROM_OUTSIDE, *ORDERS, "late minority")) -> None:
    draw, supply = rig.random, shuffled_for_ever(rig, faults)
    for trial in itertools.count():
        if not rig.running():
            return
        size, chosen = draw.choice(kind.sizes), list(itertools.islice(supply, FAULTS_IN_A_JOB))
        hosts = draw.choice([size, size, max(2, (size + 1) // 2)])
        nics = draw.choice([2, 2, 3]) if set(chosen) & set(NIC_FAULTS) else 1
        with Rails(rig, hosts, nics, loss=draw.choice([0, 0, 0.01])) as rails:
            job = kind(rig, rails, size, str(trial))
            job.run(chosen)
            job.judge()


def check_anchored(rig: Rig) -> None:
    deaths = ["kill several", "kill in a change", "kill while growing"]
    check(rig, AnchoredJob, [*CUTS, *ORDERS, *deaths, "freeze", "storm"])


def check_elastic(rig: Rig) -> None:
    check(rig, TrainingJob, FROM_OUTSIDE + [KILL_IN_DOUBT] * 4)
