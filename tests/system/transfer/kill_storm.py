#!/usr/bin/env python3
"""Kills and stops send and recv at random, under load, and checks every acknowledgement against every write."""

import argparse
import collections
import contextlib
import os
import random
import re
import signal
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

from harness import PATIENCE, Transfer, kill, outcome
from loop_disk import LoopDisk

ENDS = ("send", "recv")
MAX_SIGNALS_A_FILE = 25
LEFT_ALONE = "peer_silent: .*earlier run had finished"


def lose_unsynced_output(transfer, draw):
    """What a power cut may do to the output."""
    synced = transfer.highest("synced")
    size = transfer.out.stat().st_size if transfer.out.exists() else 0
    if size > synced:
        with transfer.out.open("r+b") as out:
            out.seek(draw.randrange(synced, size))
            out.write(bytes(min(4096, size - out.tell())))
            out.truncate(draw.randint(synced, size))
    return size > synced


def check_acknowledged_bytes(transfer):
    acked = transfer.highest("acked")
    if acked:
        with transfer.source.open("rb") as source, transfer.out.open("rb") as out:
            assert source.read(acked) == out.read(acked), f"the {acked} acknowledged bytes are not in the output"


def cut_link(relay, draw):
    cut_directions = draw.choice([[True], [False], [True, False]])
    relay.alter = lambda packet, toward_receiver: [] if toward_receiver in cut_directions else [packet]
    time.sleep(draw.choice([0.05, 0.3, 1.2]))
    relay.alter = lambda packet, _: [packet]


def move_to_own_disks(transfer, cleanup):
    disks = {end: cleanup.enter_context(contextlib.closing(LoopDisk(transfer.folder / end))) for end in ENDS}
    transfer.send_state = disks["send"].folder / "state"
    transfer.recv_state, transfer.out = disks["recv"].folder / "state", disks["recv"].folder / "out"
    return disks


def storm_one_file(transfer, disks, draw, max_signals, counts):
    size = draw.choice([0, 1, draw.randrange(1 << 20), *(draw.randrange(64 << 20) for _ in range(5))])
    transfer.fill(size, draw.random())
    relayed = size < 16 << 20 and transfer.through_relay()

    def start(end):
        if end == "recv":
            return transfer.recv("--timeout", "10s")
        burst = max(1, size // draw.choice([1, 7, 40, 300]))
        return transfer.send("--burst", f"{burst}B", "--every", f"{draw.choice([0, 1, 5, 20])}ms")

    ends = {end: start(end) for end in ENDS}
    killed_late = set()  # Once the whole file had been synced.
    killed = {}  # One may have exited just before the signal, and its outcome can be read only once.
    for _ in range(max_signals):
        time.sleep(draw.expovariate(1 / 0.04))
        running = [end for end, process in ends.items() if process.poll() is None]
        if not running:
            break
        end = draw.choice(running)
        if relayed and draw.random() < 0.1:
            cut_link(transfer.relay, draw)
            counts["links cut"] += 1
        elif draw.random() < 0.3:
            ends[end].send_signal(signal.SIGSTOP)
            time.sleep(draw.choice([0.01, 0.1, 0.1, 1.2]))
            check_acknowledged_bytes(transfer)
            ends[end].send_signal(signal.SIGCONT)
            counts["SIGSTOP"] += 1
        elif killed.setdefault(ends[end], kill(ends[end]))[0] == -signal.SIGKILL:
            counts["SIGKILL"] += 1
            if transfer.highest("synced") >= size:
                killed_late.add(end)
            if disks:
                disks[end].cut_power()
                counts["power cuts"] += 1
            elif end == "recv" and draw.random() < 0.5:
                counts["outputs torn"] += lose_unsynced_output(transfer, draw)
            if end == "recv" and relayed:
                transfer.move_receiver()
            check_acknowledged_bytes(transfer)
            ends[end] = start(end)
    results = {end: killed.get(process) or outcome(process) for end, process in ends.items()}
    for end, peer in (ENDS, ENDS[::-1]):
        # An end that was killed as it finished has lost its peer, whose word it needs. So both are run again.
        code, errors = results[end]
        if code == 1 and end in killed_late and results[peer][0] == 0 and re.search(LEFT_ALONE, errors):
            counts["finished ends left alone"] += 1
            ends = {each: start(each) for each in ENDS}
            results = {each: outcome(process) for each, process in ends.items()}
            break
    for end, (code, errors) in results.items():
        assert code == 0, f"{end} exited with {code}: {errors}"
    transfer.check_complete()
    counts.update(files=1, bytes=size, acknowledgements=sum(event == "acked" for event, _ in transfer.events()))


def storm_lane(seed, signals, cuts_power):
    draw = random.Random(seed)
    counts = collections.Counter()
    deadline = time.monotonic() + PATIENCE + 3 * signals
    while (left := signals - counts["SIGKILL"] - counts["SIGSTOP"]) > 0:
        assert time.monotonic() < deadline, "too slow to deliver the signals"
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
            transfer = Transfer(folder)
            disks = move_to_own_disks(transfer, cleanup) if cuts_power else None
            try:
                storm_one_file(transfer, disks, draw, min(left, MAX_SIGNALS_A_FILE), counts)
            except Exception:
                print(f"lane {seed}, file {counts['files']}; the log ends with {transfer.events()[-20:]}")
                raise
            finally:
                transfer.close()
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--signals", type=int, default=1000)
    parser.add_argument("--lanes", type=int, default=min(8, len(os.sched_getaffinity(0))), help="transfers at a time")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--power-cuts", action="store_true", help="with each kill, of an ext4 image; needs root")
    options = parser.parse_args()
    share = -(-options.signals // options.lanes)
    with ProcessPoolExecutor(options.lanes) as pool:
        lanes = [
            pool.submit(storm_lane, f"{options.seed}.{i}", share, options.power_cuts) for i in range(options.lanes)
        ]
        counts = sum((lane.result() for lane in lanes), collections.Counter())
    # The ends leave together, so few kills can fall between their exits. The constant allows for chance in a short run.
    assert counts["finished ends left alone"] <= 4 + counts["files"] / 4, f"too many ends were left alone: {counts}"
    print("no violation:", dict(counts))


if __name__ == "__main__":
    main()
