#!/bin/bash
# Rank 0 starts asynchronous all-reduces on two columns of one matrix, which share no memory, and then sends rank 1 a message.
# Rank 1 receives it before it starts its own all-reduces. CONTROL=1 takes the columns from two matrices.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, torch
from bridge import *
mark(f"started{RANK}"); wait_for_file(f"started{1 - RANK}")
join(8)
matrix = torch.ones(100, 2)
columns = [matrix[:, 0], (matrix.clone() if CONTROL else matrix)[:, 1]]
try:
    if RANK == 1: dist.recv(torch.ones(1), 0)
    works = [dist.all_reduce(column, async_op=True) for column in columns]
    if RANK == 0: dist.send(torch.ones(1), 1)
    for work in works: work.wait()
except RuntimeError as error:
    say(error); sys.exit(1)
assert all(column.eq(2).all() for column in columns)
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 ranks failed"
[ $FAILED = 0 ]
