"""A coordinator reconfigures PyTorch's replicas at several sites while they fail. Some have tensors on a device."""

import itertools
import json
import signal
import time

import generation_record
import sites
from rig import Child, Rig, events, freeze, kill, thaw, wait_for, whole_lines

HOSTS, TIMEOUT, SILENCE, PATIENCE = 4, 15, 4, 90
FAULTS = ["kill", "freeze", "cut", "part", "stale order", "kill in a change", "signals", "signals"]


class Coordinator:
    def __init__(self, rig: Rig, network: sites.Sites, name: str) -> None:
        self.rig, self.draw, self.network, self.folder = rig, rig.random, network, rig.folder / name
        self.folder.mkdir()
        self.log = self.folder / "replicas.log"
        self.numbers, self.uuids = itertools.count(), itertools.count(self.draw.randrange(1000), -1)
        self.living: dict[int, Child] = {}  # By host.

    def fill(self) -> None:
        for host in set(range(HOSTS)) - set(self.living):
            for file in self.folder.glob(f"{host}.*"):
                file.unlink()
            variables = ["TAKETURNS_INTERFACE=eth0", f"TAKETURNS_SILENCE={SILENCE}s"]
            variables += [f"TAKETURNS_ADDRESS={self.network.public_ip(host)}"] * self.network.has_nat
            plan = {"folder": str(self.folder), "host": host, "timeout": TIMEOUT, "device": self.draw.random() < 0.7}
            python = [*self.network.entry(host), *variables, self.rig.tools.torch_python]
            command = [*python, *self.rig.script("replica_client.py", plan)]
            self.living[host] = self.rig.start(command, self.log, PYTHONPATH="")
        started = wait_for(lambda: len(list(self.folder.glob("*.handle"))) == HOSTS, 5 * PATIENCE)  # It may compile.
        self.rig.expect(started, "a replica did not start")

    def order(self, hosts: list[int], uuid: int, told: list[int] | None = None) -> int:
        """Its own number, which the library never sees, tells each list apart in the record."""
        handles = [(self.folder / f"{host}.handle").read_text() for host in hosts]
        order = {"number": (number := next(self.numbers)), "uuid": uuid, "handles": handles}
        for host in told or hosts:
            (draft := self.folder / "draft").write_text(json.dumps(order))
            draft.rename(self.folder / f"{host}.order")
            time.sleep(self.draw.choice([0, 0, 0.2]))
        return number

    def works(self, number: int, size: int, seconds: float) -> bool:
        def busy() -> bool:
            calls = [each for each in events(self.log, "call") if each["generation"] == number and each["took_effect"]]
            return len({each["rank"] for each in calls if each["index"] >= 8}) == size

        return wait_for(busy, seconds)

    def form(self, *lists: list[int]) -> None:
        """Several lists share one uuid. A rank may come late to one, so there are a few tries, as the manual says."""
        for _ in range(3):
            uuid = next(self.uuids)
            orders = [(self.order(self.draw.sample(hosts, len(hosts)), uuid), len(hosts)) for hosts in lists]
            if all(self.works(number, size, PATIENCE / 3) for number, size in orders):
                return
            self.rig.counts["orders that were repeated"] += 1
        self.rig.expect(False, f"{lists} did not form: {events(self.log, 'failed')[-2:]}")

    def suffer(self, fault: str) -> None:
        draw, hosts = self.draw, self.draw.sample(range(HOSTS), HOSTS)
        victim, others = hosts[0], hosts[1:]
        self.rig.counts[fault] += 1
        if fault == "signals":
            freeze(self.living[victim])
            for step in range(12):
                self.living[draw.choice(others)].send_signal(signal.SIGUSR1)
                time.sleep(draw.uniform(0, 0.2))
                if step == 4:
                    thaw(self.living[victim])
        elif fault == "part":
            self.form(hosts[: (middle := draw.randint(1, 2))], hosts[middle:])
        elif fault == "stale order":  # The victim waits for the others under their own uuid.
            self.order(hosts, uuid := next(self.uuids), told=[victim])
            self.rig.expect(self.works(self.order(others, uuid), len(others), PATIENCE), "a stale order held ranks up")
        elif fault.startswith("kill"):
            if fault == "kill in a change":
                self.order(hosts, next(self.uuids), told=hosts[:-1])
                time.sleep(draw.uniform(0, 0.1))
            kill(self.living.pop(victim))
            self.form(others)
        else:
            if fault == "freeze":
                freeze(self.living[victim])
            else:
                self.network.filter(f"{draw.choice(['iifname', 'oifname'])} port{victim} drop")
            self.form(others)
            self.network.filter()
            thaw(self.living[victim])
        time.sleep(draw.uniform(0, 1))

    def judge(self) -> None:
        rig = self.rig
        rig.expect(all(each.poll() is None for each in self.living.values()), "a process CRASHED")
        rig.close()
        rig.expect(not any("Traceback" in line for line in whole_lines(self.log.with_suffix(".err"))), "it RAISED")
        rig.faults[:0] = broken_promises(generation_record.read(self.log), events(self.log, "handled"))
        for call in events(self.log, "call"):
            rig.counts[f"results on {call['device']}" if call["took_effect"] else "failed calls"] += 1
        rig.counts["tensors seen by handlers"] += sum(each["tensors"] for each in events(self.log, "handled"))
        if rig.faults:
            rig.notes.append(f"See {self.folder}")


def broken_promises(record: generation_record.Record, handlers: list[dict[str, int]]) -> list[str]:
    changes = [f"a tensor CHANGED during a handler: {each}" for each in handlers if each["changed"]]
    return [*generation_record.broken_results(record), *changes]


def check(rig: Rig) -> None:
    for trial in itertools.count():
        if trial and not rig.running():
            return
        with sites.at_random(rig, HOSTS) as network:
            coordinator = Coordinator(rig, network, str(trial))
            for fault in rig.random.sample(FAULTS, len(FAULTS)):
                coordinator.fill()
                if not rig.faults:
                    coordinator.form(list(range(HOSTS)))
                if not rig.running():
                    break
                coordinator.suffer(fault)
            coordinator.judge()
