"""Streams that must not go on, and a slow one that must not fail: the tables of docs/internals/streams.md."""

import itertools
import re
import subprocess
import time
from pathlib import Path

from relay import Relay
from rig import Child, Rig, events, free_address, freeze, kill, replace_folder, thaw, wait_for
from streams import ENDS, Pair

STREAMS, WINDOW = 3, 16 << 20


def deliver_more(pair: Pair) -> None:
    """Returns once every sender has seen ten more messages acknowledged than were ever handed over."""
    handed_over = [len(events(pair.ledger(stream), "got")) for stream in range(pair.streams)]

    def delivered() -> bool:
        ahead = {e["stream"] for e in pair.log("send", "queued") if e["acked"] >= handed_over[e["stream"]] + 10}
        return len(ahead) == pair.streams

    pair.rig.expect(wait_for(delivered, 20), "no data")


def expect_refusal(pair: Pair, error: str, case: str) -> None:
    """Starts both ends again."""
    before = pair.progress()
    pair.ends = {end: pair.start(end) for end in ENDS}
    wait_for(lambda: all(map(pair.settled, ENDS)), 15)
    for end in ENDS:
        errors = [failure["error"] for failure in pair.log(end, "failed", True)]
        pair.rig.expect(errors == [error] * pair.streams, f"{case}: {end} gave {errors}")
    pair.rig.expect(pair.progress() == before, f"{case}: a message was handed over")
    pair.judge(complete=False)
    pair.rig.counts[case] += 1


def stop(pair: Pair) -> None:
    for child in pair.ends.values():
        kill(child)


def refuse(rig: Rig, relay: Relay, case: str) -> None:
    pair = Pair(rig, relay, "plain", STREAMS, 100_000, pause=0.005)
    deliver_more(pair)
    stop(pair)
    state, old = pair.folder / "recv", pair.folder / "old-recv"
    if case == "old receiver":
        replace_folder(old, state)
        pair.ends = {end: pair.start(end) for end in ENDS}
        deliver_more(pair)
        stop(pair)
    if case in ("old receiver", "empty receiver"):
        replace_folder(state, old)
        expect_refusal(pair, "HistoryLostError", case)
    elif case == "other bytes":
        replace_folder(pair.folder / "send", None)
        pair.plan |= {"seed": f"{rig.seed}/other", "loses_state": True}
        expect_refusal(pair, "DivergedError", case)
    else:
        other_key = pair.folder / "other-key"
        other_key.touch(0o600)
        other_key.write_bytes(subprocess.check_output([rig.program, "keygen"]))
        pair.plan["timeout"] = 3
        pair.only_for["send"] = {"key": str(other_key)}
        expect_refusal(pair, "PeerSilentError", case)


def check(rig: Rig) -> None:
    cases = ["empty receiver", "old receiver", "other bytes", "other key"]
    for number, case in enumerate(itertools.cycle(cases)):
        if rig.faults or (number >= len(cases) and not rig.has_time()):
            return
        with Relay(free_address(), rig.seed, harm=0.002) as relay:
            refuse(rig, relay, case)


def resident_bytes(child: Child) -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{child.pid}/status").read_text())[0]) << 10


def hold_back(rig: Rig, relay: Relay) -> None:
    nap, largest = 8, 1 << 20
    pair = Pair(rig, relay, "cursor", 1, largest, timeout=4, nap=nap)
    freeze(pair.ends["send"])
    rig.expect(wait_for(lambda: pair.log("recv", "state"), 20), "no start")
    before = resident_bytes(pair.ends["recv"])
    thaw(pair.ends["send"])
    time.sleep(nap - 1)
    grown = resident_bytes(pair.ends["recv"]) - before
    rig.expect(not pair.progress() and grown > WINDOW / 2, "the receiver did not fall behind")
    # The sender offers four windows. Half of one is allowed for the last message, buffers and the allocator.
    rig.expect(grown < 1.5 * WINDOW, f"a receiver with a window of {WINDOW} bytes grew by {grown}")
    rig.notes.append(f"the receiver grew by {grown / (1 << 20):.1f} MiB")
    rig.expect(pair.moves(5), "no data once the receiver woke")
    for end in ENDS:
        states = [event["state"] for event in pair.log(end, "state") if event["state"] != "opening"]
        rig.expect(states == ["flowing"], f"{end} was {states}")
    pair.judge(complete=False)


def check_slow_receiver(rig: Rig) -> None:
    """One that takes nothing for twice the timeout leaves both ends flowing, and holds only its window."""
    with Relay(free_address(), rig.seed) as relay:
        hold_back(rig, relay)
