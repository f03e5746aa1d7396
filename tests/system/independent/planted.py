"""Shows that the judges can fail: each fault is planted in a record, and must be found."""

import json
from collections.abc import Callable
from pathlib import Path

import attempts
import collectives
import flights
import generation_record
import nccl
import replicas
import runs
from relay import Relay
from rig import Event, Rig, events, free_address, wait_for
from streams import Pair

Forgery = Callable[[list[Event]], list[Event]]
IN_A_LEDGER: dict[str, tuple[Forgery, str]] = {
    "a lost message": (lambda got: got[:5] + got[6:], "7 came after 5"),
    "a repeated message": (lambda got: got[:6] + got[5:], "6 came after 6"),
    "swapped messages": (lambda got: [*got[:5], got[6], got[5], *got[7:]], "6 came after 7"),
    "a changed byte": (lambda got: [got[0] | {"crc": got[0]["crc"] ^ 1}, *got[1:]], "CORRUPT"),
    "a missing end": (lambda got: got[:-1], "did not reach its end"),
    "an early end": (lambda got: [*got[:5], got[5] | {"end": [6, 0, 0, True]}], "a false or missing end"),
    "an early acknowledgement": (lambda got: [each | {"at": each["at"] + 600} for each in got], "acknowledged before"),
}


def write(log: Path, record: list[Event]) -> None:
    log.write_text("".join(f"{json.dumps(event)}\n" for event in record))


def expect_found(rig: Rig, name: str, words: str, judge: Callable[[], None]) -> None:
    earlier, counts, rig.faults = rig.faults, rig.counts.copy(), []
    judge()
    found, rig.faults, rig.counts = rig.faults, earlier, counts
    rig.counts["planted faults found"] += rig.expect(any(words in fault for fault in found), f"{name} went unseen")


def check_generations(rig: Rig) -> None:
    place = {"pid": 1, "generation": 0, "rank": 1, "size": 3}
    first = place | {"last": None, "previous_ranks": []}
    change = place | {"generation": 1, "size": 2, "last": 0, "previous_ranks": [0, 1], "previous_collectives": 1}
    call = place | {"name": "broadcast", "index": 0, "root": 0, "took_effect": True}
    call |= {"result": [generation_record.factor(0, 0, 0)]}
    step = {"number": 1, "before": 10, "after": 11}
    record = {"generation": [first, change], "call": [call], "step": [step], "out": []}
    rig.faults += generation_record.broken_promises(record)
    for words, what, forged in [
        ("TWO processes", "generation", first | {"pid": 2}),
        ("TWO sizes", "generation", change | {"size": 3}),
        ("DISAGREE", "generation", change | {"previous_collectives": 2}),
        ("WRONG previous", "generation", change | {"previous_ranks": [0, 2]}),
        ("ORDER", "generation", change | {"previous_ranks": [None, 1]}),
        ("WRONG result", "call", call | {"result": [None]}),
        ("DROPPED", "call", call | {"took_effect": False}),
        ("LATER", "call", call | {"index": 1}),
        ("without its ANCHOR", "generation", first | {"anchor": 0, "process": 1}),
        ("ANCHOR was left out", "out", {"anchor": 0, "process": 0, "error": "ExcludedError"}),
        ("WEIGHTS", "step", step | {"after": 12}),
        ("WEIGHTS", "step", step | {"number": 2}),
    ]:
        faults = generation_record.broken_promises(record | {what: [*record[what], forged]})
        rig.counts["planted faults found"] += rig.expect(words in "".join(faults), f"{forged} went unseen")
    for words, calls, changed in ("WRONG result", [call | {"result": [1]}], 0), ("CHANGED", [call], 1):
        faults = replicas.broken_promises(record | {"call": calls}, [{"changed": changed}])
        rig.counts["planted faults found"] += rig.expect(words in "".join(faults), f"{words} went unseen")


def check_times(rig: Rig) -> None:
    late = {"over_equal_share_bound": 1, "worst_over_equal_share": 1.6, "trusted": True}
    expect_found(rig, "a late burst", "over the", lambda: runs.judge_bounds(rig, "", late, ["equal_share"]))
    expect_found(rig, "a lack of gain", "NOT FASTER", lambda: runs.judge_gain(rig, "", 1.295, 1.3, 1))


def check(rig: Rig) -> None:
    check_generations(rig)
    check_times(rig)
    with Relay(free_address(), rig.seed) as relay:
        pair = Pair(rig, relay, "cursor", 1, 10_000, pause=0.005)
        rig.expect(wait_for(lambda: len(events(pair.ledger(0), "got")) > 20, 60), "no data")
        pair.finish()
        pair.judge(complete=True)
    true_record = events(pair.ledger(0), "got")
    for name, (forge, words) in IN_A_LEDGER.items():
        write(pair.ledger(0), forge(true_record))
        expect_found(rig, name, words, lambda: pair.judge_record(complete=True))
    stale, successor = true_record[:8], true_record[5:]
    expect_found(rig, "a stale receiver", "REPLACED", lambda: attempts.judge_replaced(rig, stale, successor))
    write(log := rig.folder / "group.log", [{"what": "result", "size": 1, "right": False}])
    expect_found(rig, "a wrong sum", "WRONG", lambda: collectives.judge(rig, log))
    write(log, [{"what": "bits", "size": 400, "crc": crc} for crc in (1, 2)])
    expect_found(rig, "a sum that varies", "BITS", lambda: collectives.judge(rig, log))
    result = {"what": "result", "size": 1, "right": True, "calls": 1, "step": "0"}
    write(log, [result | {"bits": {"0": crc}} for crc in (1, 2)])
    expect_found(rig, "unlike averages", "BITS", lambda: flights.judge(rig, log))
    for what, words in ("got", "CORRUPT"), ("sent", "LOST"):
        write(log, [{"what": what, "channel": 0, "number": 0, "size": 1, "crc": -1}])
        expect_found(rig, f"a slice that is {words}", words, lambda: nccl.judge(rig, log, 100, [0, 1]))
