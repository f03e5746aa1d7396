"""Judges what the members of a changing group wrote down, by docs/shrinking.md."""

import json
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from rig import Event, events

Record = dict[str, list[Event]]
LEAVING_ERRORS = ("ExcludedError", "NoQuorumError", "DeadlineError")


def read(log: Path) -> Record:
    return {what: events(log, what) for what in ("generation", "call", "step", "out")}


def show_progress(folder: Path, process: int, place: dict[str, int]) -> None:
    """Says where a process has just succeeded, so that the rig need not read the whole record to follow it."""
    draft = folder / f"{process}.draft"
    draft.write_text(json.dumps(place | {"process": process, "at": time.monotonic()}))
    draft.rename(draft.with_suffix(".place"))


def factor(generation: int, index: int, source: int, part: int = 0) -> int:
    """Each input is one pattern times this, so a result shows whose inputs went into it."""
    return zlib.crc32(f"{generation} {index} {source} {part}".encode())


def expected(call: Event) -> list[int]:
    ranks, own = range(call["size"]), call["rank"]
    whole = [factor(call["generation"], call["index"], rank) for rank in ranks]
    parts = [factor(call["generation"], call["index"], rank, own) for rank in ranks]
    is_root = own == call["root"]
    return {
        "all_reduce": [sum(whole)],
        "reduce": [sum(whole)] * is_root,
        "broadcast": [whole[call["root"]]],
        "all_gather": whole,
        "gather": whole * is_root,
        "scatter": [parts[call["root"]]],
        "reduce_scatter": [sum(parts)],
        "all_to_all": parts,
    }.get(call["name"], [])


def broken_lists(record: Record) -> Iterator[str]:
    ranks = {(each["generation"], each["pid"]): each["rank"] for each in record["generation"]}
    holders, sizes, changes = {}, {}, {}
    for each in record["generation"]:
        number, last, previous = each["generation"], each["last"], each["previous_ranks"]
        if holders.setdefault((number, each["rank"]), each["pid"]) != each["pid"]:
            yield f"TWO processes hold one rank: {each}"
        if sizes.setdefault(number, each["size"]) != each["size"]:
            yield f"a generation has TWO sizes: {each}"
        if last is None:
            continue
        change = (previous, each["previous_collectives"])
        if changes.setdefault((last, number), change) != change:
            yield f"survivors DISAGREE: {each} against {changes[last, number]}"
        if previous[each["rank"]] != ranks[last, each["pid"]]:
            yield f"a WRONG previous rank: {each}"
        survivors = [rank for rank in previous if rank is not None]
        if previous[: len(survivors)] != sorted(survivors):
            yield f"survivors are out of ORDER: {each}"


def broken_results(record: Record) -> Iterator[str]:
    counted: dict[int, int] = defaultdict(int)
    for call in record["call"]:
        if call["took_effect"]:
            counted[call["generation"]] = max(counted[call["generation"]], call["index"] + 1)
            if call["result"] != expected(call):
                yield f"a WRONG result: {call}"
    for call in record["call"]:
        if call["took_effect"] is False and call["index"] < counted[call["generation"]]:
            yield f"a rank DROPPED what was applied: {call}"
    for each in record["generation"]:
        if each["last"] is None:
            continue
        if each["previous_collectives"] < counted[each["last"]]:
            yield f"a LATER collective succeeded: {each}"
        if any(counted[skipped] for skipped in range(each["last"] + 1, each["generation"])):
            yield f"a rank SKIPPED a generation that took effect: {each}"


def broken_steps(record: Record) -> Iterator[str]:
    """A step that one rank applies and another drops, or that two sides take apart, leaves them different weights."""
    weights: dict[int, int] = {}  # After so many steps.
    for step in record["step"]:
        for steps, digest in (step["number"] - 1, step["before"]), (step["number"], step["after"]):
            if weights.setdefault(steps, digest) != digest:
                yield f"the WEIGHTS differ after {steps} steps: {step}"


def broken_anchor(record: Record) -> Iterator[str]:
    """The anchor is the first process, and the rig does not kill it."""
    anchored = [each for each in record["generation"] if each.get("anchor") is not None]
    with_it = {each["generation"] for each in anchored if each["process"] == each["anchor"] == each["rank"]}
    for call in record["call"] if anchored else []:
        if call["took_effect"] and call["generation"] not in with_it:
            yield f"a generation went on without its ANCHOR: {call}"
    for each in record["out"]:
        if each.get("anchor") is not None and each["process"] == each["anchor"]:
            yield f"the ANCHOR was left out: {each}"


def broken_promises(record: Record) -> list[str]:
    odd = [f"an undocumented error: {each}" for each in record["out"] if each["error"] not in LEAVING_ERRORS]
    return [*broken_lists(record), *broken_results(record), *broken_steps(record), *broken_anchor(record), *odd]
