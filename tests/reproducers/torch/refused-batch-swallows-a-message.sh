#!/bin/bash
# batch_isend_irecv refuses its second tensor, and raises. The program repairs that and calls it again. The first receive
# of the refused batch is still posted, although nobody has its Work, so it takes a message that is then lost.
# CONTROL=1 puts the refused tensor first.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import contextlib, datetime, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=8))
if dist.get_rank() == 1:
    hear("refused")
    with contextlib.suppress(RuntimeError):
        for number in range(1, 4): dist.send(torch.full((2,), float(number)), 0)
    hear("over"); os._exit(0)

def receive(tensors):
    for work in dist.batch_isend_irecv([dist.P2POp(dist.irecv, each, 1) for each in tensors]): work.wait()
    return [int(each[0]) for each in tensors]

tensors, got = [torch.zeros(2), torch.zeros(1).expand(2)], "an error"
with contextlib.suppress(RuntimeError): receive(tensors[::-1] if CONTROL else tensors)
tell("refused")
with contextlib.suppress(RuntimeError): got = receive([torch.zeros(2), torch.zeros(2)])
verdict(got not in ([1, 2], "an error"), f"the sender began with 1 and 2, and the first batch that was not refused got {got}")
tell("over"); os._exit(0)
J
local_ranks
conclude
