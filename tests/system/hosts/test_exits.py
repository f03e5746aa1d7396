"""None of a rank's packets arrive during its last calls. It exits without a goodbye as soon as those succeed."""

import subprocess
import sys
import time

import pytest
from conftest import succeeds

RANK = """
import os, sys, taketurns
rank, members = int(sys.argv[1]), ["10.0.1.2:7000", "10.0.2.2:7000"]
group = taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank]), rank, members)
for _ in sys.stdin:
    message = (group.receive if rank else group.send)(bytearray(8), 1 - rank, wait=False)
    group.barrier()
    message.wait()
    print(flush=True)
os._exit(0)
"""


def begin_round(ranks):
    for rank in ranks:
        print(file=rank.stdin, flush=True)


@pytest.mark.parametrize("hook", ["forward", "output"])
def test_the_last_calls_succeed_once_the_cut_is_mended(world, hook):
    router, *hosts = world.routed(2)
    ranks = [host.start(sys.executable, "-c", RANK, str(n), stdin=subprocess.PIPE) for n, host in enumerate(hosts)]
    for _ in range(5):
        begin_round(ranks)
        assert [rank.stdout.readline() for rank in ranks] == ["\n", "\n"]
    cutter = router if hook == "forward" else hosts[1]
    cutter.filter(hook, ["ip saddr 10.0.2.2 drop"])
    begin_round(ranks)
    time.sleep(4)
    cutter.filter(hook, [])
    succeeds(ranks[1])
    succeeds(ranks[0])
