#!/bin/bash
# Two ranks multiply complex arrays, which Python takes only with dtype="float32". The call should give the product, or be refused
# as by the PyTorch backend (C14). The control adds them.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, numpy, taketurns as tt
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
with tt.Group(tt.GroupEndpoint(tt.Key.from_file("key"), members[rank]), rank, members) as group:
    values, expected = numpy.array([1 + 2j], "complex64"), 2 + 4j if CONTROL else -3 + 4j
    try: group.all_reduce(values, "sum" if CONTROL else "product", dtype="float32")
    except (TypeError, ValueError) as error: verdict(False, f"refused: {error}")
    else: verdict(values[0] != expected, f"got {values[0]}, and the result is {expected}")
J
"$TAKETURNS" keygen >key || exit 2
local_ranks
conclude
