"""A stream_client.py that forks all the while. Each child's exit code says how it fared with its parent's endpoint."""

import os
import random
import sys
import time

import stream_client
import taketurns
from rig import note

NOT_REFUSED = 3


def act_as_child(how: str) -> None:
    if how == "close":
        stream_client.endpoint.close()
    elif how == "use":
        try:
            stream_client.endpoint.open_receiver("the child's")
        except taketurns.InvalidArgumentError:
            return
        sys.exit(NOT_REFUSED)


stream_client.start_streams()
while True:
    time.sleep(0.05)
    how = random.choice(["exit", "close", "use"])
    if not (child := os.fork()):
        act_as_child(how)
        sys.exit()
    note("child", how=how, code=os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
