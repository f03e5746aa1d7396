"""The library's streams under faults, judged from the logs of stream_client.py."""

import functools
import itertools
import time
import zlib
from pathlib import Path

import content
from network import Network
from relay import Relay
from rig import Child, Event, Rig, events, free_address, freeze, kill, replace_folder, thaw, wait_for, whole_lines

ENDS = ("send", "recv")


@functools.cache
def pool(seed: str) -> memoryview:
    return memoryview(content.pool(seed))


class Pair:
    script = "stream_client.py"

    def __init__(self, rig: Rig, relay: Relay | Network, kind: str, streams: int, largest: int, **plan: object) -> None:
        self.rig, self.relay, self.kind, self.streams, self.largest = rig, relay, kind, streams, largest
        self.folder = rig.folder / "pair"
        replace_folder(self.folder, None)
        (self.folder / "ledgers").mkdir(parents=True)
        self.direct = plan.pop("direct", False)
        self.states = {end: Path(str(plan.pop(f"{end}_state", self.folder / end))) for end in ENDS}
        self.script = str(plan.pop("script", self.script))
        self.plan = {"timeout": 30, "pause": 0, "totals": None, "mtu": rig.random.choice([1500, 9000, 0])} | plan
        self.plan = {"volleys": False, "nap": 0, "queue_limit": 64 << 20, "step": 0} | self.plan
        self.plan |= {"kind": kind, "streams": streams, "largest": largest, "ledgers": str(self.folder / "ledgers")}
        self.only_for: dict[str, dict[str, object]] = {end: {} for end in ENDS}
        self.lost: list[list[Event]] = [[] for _ in range(streams)]
        self.ends = {end: self.start(end) for end in ENDS}

    def start(self, end: str) -> Child:
        peer = self.relay.targets[0] if self.direct else self.relay.address
        return self.rig.start_client(
            self.script,
            self.folder / f"{end}.log",
            self.rig.any_version(),
            self.relay.entry(ENDS.index(end)),
            state=None if self.kind == "ephemeral" else str(self.states[end]),
            listen=self.relay.targets[0] if end == "recv" else self.relay.sender_address(),
            peer=peer if end == "send" else None,
            **self.plan | self.only_for[end],
        )

    def log(self, end: str, what: str, current: bool = False) -> list[Event]:
        return [e for e in events(self.folder / f"{end}.log", what) if not current or e["pid"] == self.ends[end].pid]

    def ledger(self, stream: int) -> Path:
        return self.folder / "ledgers" / str(stream)

    def progress(self) -> int:
        return sum(path.stat().st_size for path in (self.folder / "ledgers").iterdir())

    def moves(self, seconds: float) -> bool:
        before = self.progress()
        return wait_for(lambda: self.progress() > before, seconds)

    def has_begun(self, seconds: float) -> bool:
        return wait_for(lambda: all(whole_lines(self.ledger(stream)) for stream in range(self.streams)), seconds)

    def settled(self, end: str) -> bool:
        return len(self.log(end, "finished", True) + self.log(end, "failed", True)) == self.streams

    def judge(self, complete: bool) -> None:
        for child in self.ends.values():
            self.rig.expect(child.poll() is None, f"a client died by itself, with {child.returncode}")
            kill(child)
        self.judge_record(complete)

    def judge_record(self, complete: bool) -> None:
        rig, totals = self.rig, self.plan["totals"]
        for end in ENDS:
            rig.expect(not whole_lines(self.folder / f"{end}.err"), f"see {self.folder / end}.err")
        overruns = self.log("recv", "overrun")
        rig.expect(not overruns, f"{len(overruns)} posted buffers were changed past the end of their message")
        for loan in self.log("send", "mishandled loan"):
            rig.expect(False, f"a loan was {loan['how']}")
        acks: list[list[Event]] = [[] for _ in range(self.streams)]
        for ack in self.log("send", "queued") + self.log("send", "flushed") + self.log("send", "finished"):
            acks[ack["stream"]].append(ack)
        for stream in range(self.streams):
            got = events(self.ledger(stream), "got")
            name = f"{self.kind} stream {stream}"
            first: dict[int, float] = {0: 0}
            for entry in self.lost[stream] + got:
                count, _, _, ended = entry["end"][:4]
                first[count] = min(first.get(count, entry["at"]), entry["at"])
                extent = content.extent(stream, count - 1, self.largest, bool(self.plan["volleys"]))
                offset, size = (0, 0) if ended else extent
                sent = (size, zlib.crc32(pool(rig.seed)[offset : offset + size]))
                rig.expect((entry["size"], entry["crc"]) == sent, f"{name}: message {count - 1} is CORRUPT")
                true_end = isinstance(totals, list) and count == totals[stream] + 1
                rig.expect(ended == true_end, f"{name}: a false or missing end at {count}")
                rig.counts.update(messages=1, bytes=size)
            for before, after in itertools.pairwise([{"end": [0], "pid": 0, "at": 0}, *got]):
                count = after["end"][0]
                if count != before["end"][0] + 1:
                    acked = max((ack["acked"] for ack in acks[stream] if ack["at"] < after["at"]), default=0)
                    again = self.kind == "plain" and before["pid"] != after["pid"] and acked < count <= before["end"][0]
                    rig.expect(again, f"{name}: {count} came after {before['end'][0]}, with {acked} acknowledged")
            early = [ack for ack in acks[stream] if first.get(ack["acked"], float("inf")) > ack["at"]]
            rig.expect(not early, f"{name}: acknowledged before it was received: {early[:1]}")
            rig.expect(not complete or bool(got and got[-1]["end"][3]), f"{name} did not reach its end")

    def strike(self) -> None:
        draw = self.rig.random
        end = draw.choice(ENDS)
        forgetful = ["wipe", "rollback"] if self.kind != "plain" or end == "send" else []
        how = draw.choice(["kill", "kill", "move", "freeze", "cut", "nat", *forgetful])
        self.rig.counts[how] += 1
        self.relay.harm = draw.choice([0, 0.002, 0.02])
        self.relay.cut = draw.choice(["both", "out", "back"]) if how == "cut" else "none"
        self.relay.apply(new_ports=how == "nat")
        if how in ("freeze", "cut"):
            if how == "freeze":
                freeze(self.ends[end])
            time.sleep(draw.uniform(0.02, 1.2))
            thaw(self.ends[end])
        elif how != "nat":
            kill(self.ends[end])
            state, old = self.states[end], self.folder / f"old-{end}"
            if how == "kill":
                replace_folder(old, state)
            elif how in forgetful:
                replace_folder(state, old if how == "rollback" else None)
                if self.kind == "seekable" and end == "recv":
                    self.forget(draw.randrange(self.streams))
            elif end == "recv" and not self.direct:
                self.relay.move()
            self.ends[end] = self.start(end)
        self.relay.cut = "none"
        self.relay.apply()

    def forget(self, stream: int) -> None:
        """Rolls the application itself back."""
        self.lost[stream] += events(self.ledger(stream), "got")
        lines = whole_lines(self.ledger(stream))
        self.ledger(stream).write_text("".join(f"{line}\n" for line in lines[: len(lines) // 2]))

    def finish(self) -> None:
        self.relay.harm = 0
        self.relay.apply()
        for child in self.ends.values():
            kill(child)
        totals = [2] * self.streams
        for queued in self.log("send", "queued"):
            totals[queued["stream"]] = max(totals[queued["stream"]], queued["number"] + 2)
        self.plan["totals"] = totals
        self.ends = {end: self.start(end) for end in ENDS}
        self.rig.expect(wait_for(lambda: all(map(self.settled, ENDS)), 40), f"{self.kind} streams hang")


def storm(
    rig: Rig,
    kind: str,
    shapes: list[tuple[int, int]],
    volleys: bool = False,
    network: type[Network] | None = None,
    pair_type: type[Pair] = Pair,
) -> None:
    for streams, largest in itertools.cycle(shapes):
        if not rig.running():
            return
        with network(rig) if network else Relay(free_address(), rig.seed, harm=0.002) as relay:
            pause = streams / 2000
            direct = rig.random.random() < 0.3 and not network
            plan = {"pause": pause, "volleys": volleys, "direct": direct, "loses_state": True}
            pair = pair_type(rig, relay, kind, streams, largest, **plan)
            until = time.monotonic() + 10
            while rig.running() and time.monotonic() < until:
                if rig.random.random() < 0.8:
                    pair.moves(2)
                time.sleep(rig.random.uniform(0, 0.3))
                pair.strike()
            pair.finish()
            for failure in pair.log("send", "failed") + pair.log("recv", "failed"):
                rig.expect(False, f"{kind}: {failure}")
            pair.judge(complete=True)
            rig.counts["streams"] += streams
            rig.counts.update(relay.seen)


def check_saved_cursor(rig: Rig) -> None:
    storm(rig, "cursor", [(3, content.LARGEST), (200, 60_000), (12, 1 << 20)])


def check_own_cursor(rig: Rig) -> None:
    storm(rig, "plain", [(6, 4 << 20), (100, 20_000)])


def check_seekable(rig: Rig) -> None:
    storm(rig, "seekable", [(6, 2 << 20), (40, 100_000)])


def check_dying_paths(rig: Rig) -> None:
    """The same storm across a router, with the receiver dialled by a name that moves."""
    storm(rig, "cursor", [(8, 4 << 20), (60, 100_000)], network=Network)


def end_ephemeral(pair: Pair, how: str, victim: str) -> None:
    """Strikes streams whose timeout is 3 s, and judges how they fail."""
    rig, relay = pair.rig, pair.relay
    survivor = "send" if victim == "recv" else "recv"
    if how == "cut":
        relay.cut = "out" if victim == "send" else "back"
        relay.apply()
    else:
        (freeze if how == "freeze" else kill)(pair.ends[victim])
    struck = time.monotonic()
    if how == "restart":
        pair.ends[victim] = pair.start(victim)
    rig.expect(wait_for(functools.partial(pair.settled, survivor), 12), f"{how} of {victim} went unseen")
    for failure in pair.log(survivor, "failed"):
        wanted = ["PeerRestartedError"] if how == "restart" else ["PeerSilentError"]
        rig.expect(failure["error"] in wanted + ["AbortedError"] * (how == "cut"), f"{how}: {failure}")
        rig.measure(f"failure after {how}, with a timeout of 3 s", failure["at"] - struck, 7 if how == "cut" else 4)
    rig.expect(not pair.log(survivor, "finished"), f"{how} of {victim} looked like an end")
    if how == "kill":
        del pair.ends[victim]
    pair.judge(complete=False)
    rig.counts[how] += 1


def check_ephemeral(rig: Rig) -> None:
    """A death, a restart or a lasting cut must fail every stream, and never look like an end."""
    for how, victim in itertools.cycle(itertools.product(["restart", "kill", "freeze", "cut"], ENDS)):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed, harm=0.005) as relay:
            pair = Pair(rig, relay, "ephemeral", 6, 4 << 20, timeout=3)
            rig.expect(pair.has_begun(20), "no start")
            time.sleep(rig.random.uniform(0, 0.5))
            end_ephemeral(pair, how, victim)


def check_full_speed(rig: Rig) -> None:
    """Large messages at full speed, while either end is frozen now and then."""
    for direct in itertools.cycle([True, False]):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed, harm=0.0005) as relay:
            pair = Pair(rig, relay, "ephemeral", 3, content.LARGEST, direct=direct)
            until = time.monotonic() + 5
            while time.monotonic() < until and rig.expect(pair.moves(10), "large messages stopped"):
                time.sleep(rig.random.uniform(0, 0.2))
                victim = pair.ends[rig.random.choice(["recv", "recv", "send"])]
                freeze(victim)
                time.sleep(rig.random.choice([0.002, 0.02, 0.2]))
                thaw(victim)
                rig.counts["freeze"] += 1
            rig.expect(not pair.log("send", "failed") + pair.log("recv", "failed"), "a stream failed")
            pair.judge(complete=False)


def check_spoiled_packets(rig: Rig) -> None:
    """Small messages into posted buffers, with nearly a third of the packets harmed."""
    while rig.running():
        with Relay(free_address(), rig.seed, harm=0.05) as relay:
            pair = Pair(rig, relay, "ephemeral", 30, 20_000, pause=0.002)
            time.sleep(8)
            rig.expect(pair.moves(10), "no data")
            rig.expect(not pair.log("send", "failed") + pair.log("recv", "failed"), "a stream failed")
            pair.judge(complete=False)


def check_crowded_datagrams(rig: Rig) -> None:
    """Volleys of tiny messages with large ones among them, so that one datagram holds many packets and both ciphers."""
    durable_until = (time.monotonic() + rig.deadline) / 2
    deadline, rig.deadline = rig.deadline, durable_until
    storm(rig, "cursor", [(1, 300_000), (4, 30_000)], volleys=True)
    rig.deadline = deadline
    while rig.running():
        with Relay(free_address(), rig.seed, harm=0.03) as relay:
            pair = Pair(rig, relay, "ephemeral", rig.random.choice([1, 3]), 100_000, volleys=True)
            for _ in range(20):
                rig.expect(pair.moves(10), "volleys stopped")
                time.sleep(rig.random.uniform(0, 0.2))
                victim = pair.ends[rig.random.choice(ENDS)]
                freeze(victim)
                time.sleep(rig.random.choice([0.002, 0.02, 0.2]))
                thaw(victim)
                rig.counts["freeze"] += 1
            rig.expect(not pair.log("send", "failed") + pair.log("recv", "failed"), "a stream failed")
            pair.judge(complete=False)
            relay.apply()
            rig.counts.update(relay.seen)


def check_timing(rig: Rig) -> None:
    """Stalled within 1 s of silence at both ends, and data within 250 ms of the repair."""
    for kind in itertools.cycle(["cursor", "ephemeral"]):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed) as relay:
            pair = Pair(rig, relay, kind, 1, rig.random.choice([4000, 200_000]), pause=0.002)
            for how in ["both", "out", "back", *ENDS]:
                if not rig.running() or not rig.expect(pair.moves(20), "no data"):
                    break
                time.sleep(rig.random.uniform(0.3, 0.6))
                if how in ENDS:
                    freeze(pair.ends[how])
                relay.cut = "none" if how in ENDS else how
                struck = relay.apply()
                time.sleep(rig.random.uniform(2, 3.5))
                relay.cut = "none"
                mended = relay.apply()
                for child in pair.ends.values():
                    thaw(child)
                time.sleep(0.7)
                cause = f"freezing {how}" if how in ENDS else f"a cut ({how})"
                for end in {*ENDS} - {how}:
                    states = pair.log(end, "state")
                    stalls = [e["at"] for e in states if e["state"] == "stalled" and e["at"] > struck]
                    rig.measure(f"{end} stalled after {cause}", min(stalls, default=mended) - struck, 1)
                    rig.expect(states[-1]["state"] == "flowing", f"{end} is not flowing after {cause}")
                later = [e["at"] for e in events(pair.ledger(0), "got") if e["at"] > mended]
                rig.measure(f"data after {cause} ended", min(later, default=time.monotonic()) - mended, 0.25)
                rig.counts["outages"] += 1
            pair.judge(complete=False)


def check_long_outages(rig: Rig) -> None:
    """Outages that outlast a session but not the timeout, and a freeze of both ends that outlasts the timeout too."""
    cases = list(itertools.product(["ephemeral", "cursor"], ["both", "out", "back", "send", "recv", "all"]))
    rig.random.shuffle(cases)
    for kind, how in itertools.cycle(cases):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed) as relay:
            pair = Pair(rig, relay, kind, 3, 200_000, pause=0.005, timeout=5 if how == "all" else 30)
            rig.expect(pair.moves(20), "no start")
            time.sleep(0.5)
            frozen = [child for end, child in pair.ends.items() if how in (end, "all")]
            for child in frozen:
                freeze(child)
            relay.cut = "none" if frozen else how
            relay.apply()
            time.sleep(rig.random.uniform(9.5, 13))
            relay.cut = "none"
            mended = relay.apply(new_ports=rig.random.random() < 0.5)
            for child in frozen:
                thaw(child)
            time.sleep(1.5)
            for stream in range(pair.streams):
                later = [e["at"] for e in events(pair.ledger(stream), "got") if e["at"] > mended + 0.01]
                rig.measure(f"data after a long outage ({how})", min(later, default=mended + 1.5) - mended, 0.25)
            failures = pair.log("send", "failed") + pair.log("recv", "failed")
            rig.expect(not failures, f"{kind}, {how}: {failures[:1]}")
            pair.judge(complete=False)
            rig.counts["outages"] += 1
