"""One rank of a job that computes and all-reduces for ever. While the file stuck-JOB-RANK exists, it does neither."""

import os
import random
import sys
import time
from array import array

import taketurns

compute, jitter, megabytes = map(float, sys.argv[1:4])
members = sys.argv[4:]
job, rank = os.environ["TAKETURNS_JOB"], int(os.environ["RANK"])
gradients = array("f", [0]) * int(megabytes * 250_000)
draws = random.Random(f"{job} {rank}")
with taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank]), rank, members) as group:
    while True:
        time.sleep(compute * max(draws.gauss(1, jitter), 0))
        while os.path.exists(f"stuck-{job}-{rank}"):
            time.sleep(0.1)
        group.all_reduce(gradients)
