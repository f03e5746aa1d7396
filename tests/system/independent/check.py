#!/usr/bin/python3
"""Checks the promises from outside, on real processes. See journal/independent-check.md.

It needs the library and the Python module that the build puts beside the program; tests/system/independent/run sees to
all that. The timing and scenario checks need a quiet machine.
"""

import argparse
import functools
import os
import random
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import attempts
import changes
import churn
import classes
import collectives
import disks
import exits
import files
import flights
import forks
import generations
import lanes
import nccl
import nccl_nics
import neighbours
import network
import planted
import pytorch
import refusals
import replicas
import runs
import secrecy
import steps
import streams
import syncs
from rig import Rig, Tools

HERE = Path(__file__).resolve().parent
OUTAGES, OVERLAPPING_FAULTS = HERE.parents[2] / "scenarios/outages.toml", HERE / "overlapping-faults.toml"
CHECKS: dict[str, Callable[[Rig], None]] = {
    "files": files.check,
    "saved-cursor": streams.check_saved_cursor,
    "own-cursor": streams.check_own_cursor,
    "seekable": streams.check_seekable,
    "ephemeral": streams.check_ephemeral,
    "full-speed": streams.check_full_speed,
    "spoiled-packets": streams.check_spoiled_packets,
    "crowded-datagrams": streams.check_crowded_datagrams,
    "lanes-durable": lanes.check_durable,
    "lanes-ephemeral": functools.partial(lanes.check_ephemeral, lanes.ImpatientPair),
    "lanes-routed": lanes.check_routed,
    "lanes-starved": lanes.check_starved,
    "shared-durable": lanes.check_shared_durable,
    "shared-ephemeral": functools.partial(lanes.check_ephemeral, lanes.SharingPair),
    "flights": flights.check,
    "routed-flights": flights.check_routed,
    "site-flights": flights.check_sites,
    "plans": collectives.check_plans,
    "attempts": attempts.check,
    "anchor": generations.check_anchored,
    "replicas": replicas.check,
    "nccl": nccl.check,
    "routed-nccl": nccl.check_routed,
    "nccl-exits": nccl.check_exits,
    "nccl-nics": nccl_nics.check,
    "two-classes": classes.check,
    "collectives": collectives.check,
    "closed-ports": collectives.check_closed_ports,
    "late-joiner": collectives.check_late_joiner,
    "partitions": collectives.check_partitions,
    "repeated-steps": steps.check_repeated,
    "queue-limit": steps.check_queue_limit,
    "hung-disks": disks.check_streams,
    "hung-files": disks.check_files,
    "dying-paths": streams.check_dying_paths,
    "routed-files": functools.partial(files.check, routed=True),
    "routed-groups": collectives.check_routed,
    "group-exits": collectives.check_exits,
    "generations": generations.check,
    "elastic": generations.check_elastic,
    "neighbours": neighbours.check,
    "planted-faults": planted.check,
    "changes": changes.check,
    "syncs": syncs.check,
    "exits": exits.check,
    "forks": forks.check,
    "refusals": refusals.check,
    "secrecy": secrecy.check,
    "simulated-churn": functools.partial(runs.check_churn, "sim", churn.SHAPES, 6, 400),
    "real-churn": functools.partial(runs.check_churn, "run", ["one link"], 3, 800),
    "slow-receiver": refusals.check_slow_receiver,
    "pytorch": pytorch.check,
    "timing": streams.check_timing,
    "long-outages": streams.check_long_outages,
    "outages.toml": functools.partial(runs.check, OUTAGES),
    "overlapping-faults.toml": functools.partial(runs.check, OVERLAPPING_FAULTS),
    "simulated-outages": functools.partial(runs.check_simulated, OUTAGES, 0),
    "simulated-overlapping-faults": functools.partial(runs.check_simulated, OVERLAPPING_FAULTS, 2),
}
QUIET = {"timing", "long-outages", "outages.toml", "overlapping-faults.toml", "real-churn", "slow-receiver", "pytorch"}
QUIET |= {"neighbours"}
AT_SITES = ["site-flights", "plans", "replicas"]
AS_ROOT = ["hung-disks", "hung-files", "dying-paths", "routed-files", "routed-groups", "group-exits"]
AS_ROOT += ["lanes-routed", "lanes-starved", "routed-flights", "routed-nccl", "nccl-exits", "nccl-nics"]
AS_ROOT += ["generations", "elastic", "neighbours", "anchor", *AT_SITES]
THROUGH_C = ["saved-cursor", "own-cursor", "seekable", "ephemeral", "refusals", "timing", "collectives", "partitions"]
NAMES = [*CHECKS, *(f"c-{name}" for name in THROUGH_C)]
# These hold every burst to the replay bound, which is not promised, and which a few bursts in a thousand miss.
UNSTEADY = {"real-churn", "outages.toml", "overlapping-faults.toml"}
UNSTEADY |= {"neighbours"}  # On a busy machine, its jobs are late for other reasons than their link.
HEAVY = {"plans", "anchor", "replicas"}  # They need idle cores, or PyTorch 2.14.
STEADY = [name for name in NAMES if name not in UNSTEADY | HEAVY and not name.startswith("simulated-")]


def run(name: str, tools: Tools, folder: Path, seed: int, seconds: float) -> bool:
    rig = Rig(tools, folder / name, f"{seed}/{name}", seconds)
    rig.through_c = name.startswith("c-")
    try:
        CHECKS[name.removeprefix("c-")](rig)
        rig.expect(bool(rig.faults) or any(rig.counts.values()), "the check did nothing")
    except Exception:
        rig.faults.append(f"the check itself failed: {traceback.format_exc()}")
    finally:
        rig.close()
    lines = [f"{name}: {'FAILED' if rig.faults else 'ok'}"]
    lines += ["  " + ", ".join(f"{what} {count:,}" for what, count in sorted(rig.counts.items()))]
    lines += [f"  worst {what}: {value} s" for what, value in sorted(rig.worst.items())]
    lines += [f"  {note}" for note in rig.notes]
    lines += [f"  FAULT {fault}" for fault in rig.faults[:8]]
    lines += [f"  and {len(rig.faults) - 8} more faults"] * (len(rig.faults) > 8)
    print("\n".join(line for line in lines if line.strip()), flush=True)
    if not rig.faults:
        shutil.rmtree(rig.folder)
    return not rig.faults


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/taketurns"))
    parser.add_argument("--older", type=Path, help="another build, which half of all ends of streams then start as")
    parser.add_argument("--seconds", type=float, default=75, help="how long each check goes on starting faults")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="checks at a time")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES)
    steady = "the checks in real time, but for those that fail now and then on a quiet machine"
    parser.add_argument("--steady", dest="only", action="store_const", const=STEADY, help=steady)
    parser.add_argument("--list", action="store_true", help="only print the names of the chosen checks")
    torch_python = "an interpreter that has PyTorch and this build's wheel (default: $TORCH_PYTHON)"
    parser.add_argument("--torch-python", type=Path, default=os.environ.get("TORCH_PYTHON") or None, help=torch_python)
    parser.add_argument("--sanitized", type=Path, help="a sanitized build with the Python module, for the clients")
    parser.add_argument("--judge", type=Path, help="run as JUDGE SCENARIO DIR, it prints figures in place of the run's")
    arguments = parser.parse_args()
    if arguments.list:
        print(*arguments.only)
        return 0
    programs = [program.resolve() for program in (arguments.program, arguments.older) if program]
    sanitized = arguments.sanitized and arguments.sanitized.resolve()
    tools = Tools(programs, arguments.judge, arguments.torch_python, sanitized)
    lacking = {"syncs": not shutil.which("strace") and "strace"}
    if not tools.torch_python:
        lacking |= dict.fromkeys(["pytorch", "elastic", "replicas"], "--torch-python")
    if not Path("/dev/loop-control").exists():
        lacking |= dict.fromkeys(["hung-disks", "hung-files"], "a loop device")
    if not Path("/dev/net/tun").exists():
        lacking |= dict.fromkeys(AT_SITES, "/dev/net/tun")
    if not network.is_possible():
        lacking |= dict.fromkeys(AS_ROOT, "root, nft and tc")
    left_out = [name for name in arguments.only if lacking.get(name)]
    chosen = [name for name in arguments.only if name not in left_out]
    folder = Path(tempfile.mkdtemp(prefix="taketurns-independent-"))
    print(f"seed {arguments.seed}", flush=True)
    failures = 0
    for quiet in (True, False):
        with ProcessPoolExecutor(arguments.jobs) as pool:
            names = [name for name in chosen if (name.removeprefix("c-") in QUIET) == quiet]
            results = [pool.submit(run, name, tools, folder, arguments.seed, arguments.seconds) for name in names]
            failures += sum(not each.result() for each in results)
    for name in left_out:
        print(f"{name}: NOT RUN, since it needs {lacking[name]}")
    print(f"independent: {len(chosen) - failures} passed, {failures} failed, {len(left_out)} skipped")
    if not failures:
        folder.rmdir()
    else:
        print(f"The logs are in {folder}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
