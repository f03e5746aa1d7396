#!/bin/bash
# Two threads take messages that have all arrived, with calls that need not block. Then one waits on a selector whose
# ready watch the other keeps replacing. No call should find nothing. The control runs the threads one after the other.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, threading, time, taketurns as tt
from check import *
key, count = tt.Key.from_file("key"), 10_000
if os.environ["RANK"] == "1":
    sender = tt.Endpoint(key).open_sender("127.0.0.1:7000", "s")
    for _ in range(2 * count + 1): sender.send(b"x")
    hear("done")
    raise SystemExit
receiver, misses = tt.Endpoint(key, "127.0.0.1:7000").open_receiver("s"), {"try_receive": 0, "receive": 0, "wait": 0}
receiver.receive()
def together(*tasks):
    threads = [threading.Thread(target=task) for task in tasks]
    for thread in threads:
        thread.start()
        if CONTROL: thread.join()
    for thread in threads: thread.join()
def trying():
    for _ in range(count // 2): misses["try_receive"] += receiver.try_receive() is None
def receiving():
    for _ in range(count // 2 - 1):
        try: receiver.receive(timeout=0)
        except tt.DeadlineError: misses["receive"] += 1
for task in trying, receiving:
    time.sleep(2)  # The messages arrive.
    together(task, task)
selector = tt.Selector()
selector.watch_receive(receiver)
def replacing():
    for _ in range(10 * count): selector.watch_receive(receiver)
def waiting():
    for _ in range(10 * count): misses["wait"] += not selector.wait()
together(replacing, waiting)
verdict(any(misses.values()), f"calls that found nothing while messages waited: {misses}")
tell("done")
J
local_ranks
conclude
