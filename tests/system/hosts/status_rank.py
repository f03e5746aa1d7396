"""One rank of a job that computes and all-reduces for ever. While the file stuck-JOB-RANK exists, it does neither.

In the job named elastic, ranks go on without one that dies, and take in any process that is not among the members.
"""

import os
import random
import sys
import time
from array import array

import taketurns

compute, jitter, megabytes = map(float, sys.argv[1:4])
own, *members = sys.argv[4:]
job, rank = os.environ["TAKETURNS_JOB"], int(os.environ["RANK"])
gradients = array("f", [0]) * int(megabytes * 250_000)
draws = random.Random(f"{job} {rank}")
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), own)
group = taketurns.Group(endpoint, rank, members) if own in members else taketurns.Group.join(endpoint, members[0])
while True:
    time.sleep(compute * max(draws.gauss(1, jitter), 0))
    while os.path.exists(f"stuck-{job}-{rank}"):
        time.sleep(0.1)
    gradients[0] = group.newcomers_waiting
    try:
        group.all_reduce(gradients)
    except taketurns.PeerSilentError:
        with group:
            if job != "elastic":
                raise
            group = group.shrink()
    else:
        if gradients[0]:
            with group:
                group = group.grow(1)
