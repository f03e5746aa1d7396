#!/bin/bash
# Two ranks sum float32 arrays, and pass dtype="float16" as if it chose the type on the wire. That should be refused,
# since the buffer states another type of another size. The control passes no dtype.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, numpy, taketurns as tt
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
inputs = numpy.random.default_rng(0).random((2, 1000), dtype="float32")
with tt.Group(tt.GroupEndpoint(tt.Key.from_file("key"), members[rank]), rank, members) as group:
    values = inputs[rank].copy()
    try: group.all_reduce(values, dtype=None if CONTROL else "float16")
    except (TypeError, ValueError) as error: verdict(False, f"refused: {error}")
    else: verdict(wrong := (~numpy.isclose(values, inputs.sum(0), rtol=0.02)).sum(), f"{wrong} of 1000 sums were off by over 2%")
J
local_ranks
conclude
