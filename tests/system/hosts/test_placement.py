"""Groups find out which ranks share a host."""

import sys

from conftest import PATIENCE
from test_nics import Pair

SIZE = 4_000_000
RANK = f"""
import sys, taketurns
rank, members = int(sys.argv[1]), sys.argv[2:]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
with taketurns.Group(endpoint, rank, members) as group:
    data = bytearray([1]) * {SIZE}
    group.all_reduce(data, dtype="uint8")
    assert data == bytes([len(members)]) * {SIZE}
    flows = [flow for flow in endpoint.statistics().flows if flow.transport == "udp"]
    print(sum(flow.bytes_sent - flow.bytes_retransmitted for flow in flows))
    group.barrier()
"""


def test_ranks_with_a_nic_each_divide_their_hosts_sum_among_the_nics(world):
    pair = Pair(world, "one subnet")
    members = [address for host in (0, 1) for address in pair.addresses(host).split(",")]
    ranks = [pair.hosts[rank // 2].start(sys.executable, "-c", RANK, str(rank), *members) for rank in range(4)]
    for rank in ranks:
        sent, errors = rank.communicate(timeout=PATIENCE)
        assert rank.returncode == 0, errors
        assert 0.45 < int(sent) / SIZE < 0.6
