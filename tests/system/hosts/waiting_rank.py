"""A rank that joins, and exchanges with every other once its input ends. Its arguments are as nics_rank.py's."""

import sys

import taketurns

rank, members = int(sys.argv[1]), sys.argv[2:]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank], interfaces="eth0,eth1", lanes=1)
group = taketurns.Group(endpoint, rank, members, silence=10)
group.barrier()
print("joined", flush=True)
sys.stdin.read()
group.all_to_all(bytes(8 * len(members)), bytearray(8 * len(members)))
