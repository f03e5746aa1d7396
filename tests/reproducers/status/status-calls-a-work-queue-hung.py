#!/usr/bin/env -S python3 -B
"""A thread of rank 0 hands out the numbers of tasks, while its main thread waits in the final barrier. The workers
fetch a task every 0.3 s. `status` takes those messages for heartbeats, and says that the workers are stuck. CONTROL=1
joins that thread before the barrier."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
task = array("q", [0])
def serve():
    for number in range(10_000):
        asked = group.receive(task, None, 1, wait=False)
        asked.wait()
        group.send(array("q", [number]), task[0], 2)
group.barrier()
note("began")
if rank == 0:
    server = threading.Thread(target=serve)
    server.start()
    if control:
        server.join()
else:
    for step in range(1000):
        group.send(array("q", [rank]), 0, 1)
        group.receive(task, 0, 2)
        note("task", task[0])
        time.sleep(0.3)
group.barrier()
"""

start_job(JOB, 3)
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(30)
said = summary(status_jobs()[0])
verdict("hung" in said, f"the workers have reached task {int(read('task'))}, and status says: {said}")
