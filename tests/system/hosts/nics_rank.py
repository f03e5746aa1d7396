"""A rank that sums for ever, and prints a line for each sum. Its arguments are its rank and all the members."""

import array
import json
import sys
import time

import taketurns

rank, members = int(sys.argv[1]), sys.argv[2:]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank].split(",")[0])
group = taketurns.Group(endpoint, rank, members, silence=10)
try:
    while True:
        numbers = array.array("i", [1]) * 100_000
        group.all_reduce(numbers)
        assert numbers == array.array("i", [len(members)]) * 100_000
        sent = [nic.bytes_sent for nic in endpoint.statistics().nics]
        events = [event.message for event in endpoint.events() if event.kind in ("nic", "peer")]
        if rank == 0:
            print(json.dumps({"time": time.monotonic(), "sent": sent, "events": events}), flush=True)
        time.sleep(0.01)
except taketurns.Error as error:
    print(json.dumps({"time": time.monotonic(), "error": str(error)}), flush=True)
