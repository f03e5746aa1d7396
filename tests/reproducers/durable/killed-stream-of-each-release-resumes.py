#!/usr/bin/env -S python3 -B
"""Both ends of a durable stream are killed in mid-stream under each earlier release, and are run again on this one with
their state folders and the receiver's saved cursor. Each step must be taken exactly once.
CONTROL=1 begins on this release."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

BOTH = """
import json, os, sys, taketurns
from stated import NO_RIVALS
key = taketurns.Key.from_file("key")
os.makedirs(sys.argv[1], exist_ok=True), os.chdir(sys.argv[1])
"""
RECEIVER = """
lines = open("taken").readlines() if os.path.exists("taken") else []
cursor = taketurns.Cursor(*json.loads(lines[-1])[1]) if lines else taketurns.Cursor()
endpoint = taketurns.Endpoint(key, "127.0.0.1:9000", state_folder="receiver")
receiver = endpoint.open_receiver("steps", durable=True, **NO_RIVALS, resume_from=cursor, timeout=8)
while not cursor.ended:
    cursor = (message := receiver.receive()).end
    with open("taken", "a") as taken:
        print(json.dumps([bytes(message.data).decode(), cursor]), file=taken)
    receiver.commit(cursor)
    if cursor.messages == 7:
        os.kill(os.getpid(), 9)
"""
SENDER = """
endpoint = taketurns.Endpoint(key, state_folder="sender")
done = int(sys.argv[2])
sender = endpoint.open_sender("127.0.0.1:9000", "steps", durable=True, **NO_RIVALS, timeout=8)
assert sender.queued.messages == done, sender.queued
if done:
    assert sender.show_source(0, b"".join(b"%d" % step for step in range(done))) == sender.queued.digest
for step in range(sender.queued.messages, 20):
    sender.send(b"%d" % step)
sender.finish()
"""


def resumes(name):
    old = T if CONTROL else release(name)
    receiver, sender = start_python(old, BOTH + RECEIVER, name), start_python(old, BOTH + SENDER, name, "0")
    if receiver.wait(20) != -9:
        cannot(f"the run under {name} failed: {receiver.err} {sender.err}")
    sender.kill()
    receiver, sender = start_python(T, BOTH + RECEIVER, name), start_python(T, BOTH + SENDER, name, "7")
    if (sender.wait(25), receiver.wait(10)) != (0, 0):
        return sender.last_error or receiver.last_error
    steps = [json.loads(line)[0] for line in Path(name, "taken").read_text().splitlines()]
    return steps == [*map(str, range(20)), ""]


results = {name: resumes(name) for name in ("0.1", "0.2", "0.3", "0.4", "0.5")}
verdict(set(results.values()) != {True}, f"whether each release's stream resumed whole: {results}")
