"""The two ends of a job that computes, and then sends a burst."""

import contextlib
import itertools
import json
import math
import os
import threading
import time

import taketurns as tt
from nodes.common import FOLDER, KEY, PLAN, record, watch

SPEC, TIMEOUT = PLAN["bursts"], PLAN["stream_timeout"]
MOMENT = FOLDER / "rounds" / "moment"


def endpoint_at(listen):
    endpoint = tt.Endpoint(KEY, listen, policy=SPEC["policy"])
    threading.Thread(target=watch, args=(None, 0.02, 0.05), daemon=True).start()
    record("started")
    return endpoint


def run_sink(job):
    endpoint = endpoint_at(f"{SPEC['to']}:{6000 + job}")
    while True:
        with contextlib.suppress(tt.Error), endpoint.open_receiver("bursts", timeout=TIMEOUT) as receiver:
            while True:
                receiver.start_commit(receiver.receive().end)


def run_source(job):
    endpoint, data, is_aligned = endpoint_at("0.0.0.0:0"), os.urandom(SPEC["burst"]), False
    while True:
        with (
            contextlib.suppress(tt.Error),
            endpoint.open_sender(f"{SPEC['to']}:{6000 + job}", "bursts", timeout=TIMEOUT) as sender,
        ):
            for number in itertools.count():
                moment = json.loads(MOMENT.read_text()) if not is_aligned and MOMENT.exists() else math.inf
                if is_due := moment - time.monotonic() < 2 * SPEC["compute"] * SPEC["jobs"]:
                    is_aligned = True
                time.sleep(max(0, moment - time.monotonic()) if is_due else SPEC["compute"])
                began = time.monotonic()
                endpoint.declare_burst(len(data))
                sender.send(data)
                sender.flush()
                record("burst", source=job, n=number, began=began)
