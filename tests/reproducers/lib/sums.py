"""Jobs of two ranks that call all_reduce across a dumbbell."""

import os
import subprocess

from bench import *

RATE, BUFFER = setting("RATE", 30), 30
RANK = """
import time, numpy as np, taketurns as tt
key, own, members, policy, sizes, compute, origin, stop = {!r}
endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], policy=policy)
with tt.Group(endpoint, own, members) as group:
    for size in sizes * 1000:
        values = np.zeros(size // 4, np.float32)
        time.sleep(compute / 1e3)
        began = time.monotonic()
        values[0] = began - origin > stop
        group.all_reduce(values)
        print(size, began - origin, 1e3 * (time.monotonic() - began))
        if values[0]:
            break
"""


class Sums:
    def __init__(self, net, name, policy, sizes, compute, stop):
        hosts = name, name + "2"
        members = [f"{net.address(host)}:7100" for host in hosts]
        self.ranks = []
        for own, host in enumerate(hosts):
            code = RANK.format((KEY, own, members, policy, sizes, compute, net.origin, stop))
            self.ranks.append(net.spawn(host, [os.environ["TORCH_PYTHON"], "-c", code], stdout=subprocess.PIPE))

    def times(self, size, after=8):
        """The shorter of the two ranks' times, so that neither counts its wait for the other."""
        printed = [rank.communicate(timeout=70)[0].splitlines() for rank in self.ranks]
        lines = [[list(map(float, line.split())) for line in own] for own in printed]
        times = [min(one[2], two[2]) for one, two in zip(*lines, strict=False) if one[0] == size and one[1] > after]
        if VERBOSE:
            print(*(f"{took:.0f}" for took in times))
        assert times, "no sum was timed"
        return times


def judge_beside_fair(what, start, size, allowed):
    """There is no verdict if the machine is so busy that the sums are late under `fair` too."""
    turns, fair = (job.times(size) for job in [start("taketurns"), start("fair")])
    share = share_time(size, RATE, 2)
    late = sum(took > 1.5 * share + BUFFER for took in fair)
    print(f"under fair, {late} of {len(fair)} were late, and the median took {median(fair) / share:.2f}", flush=True)
    if late > allowed * len(fair):
        os._exit(3)
    judge(what, turns, share, BUFFER, allowed)
