#!/bin/bash
# An FSDP job on CPUs saves and loads a sharded checkpoint. Its last layer has one output, so rank 1 holds no part of that layer.
# CONTROL=1 gives the layer two outputs.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, torch, warnings
import torch.distributed.checkpoint as checkpoint
from torch.distributed.fsdp import FullyShardedDataParallel as FSDP, StateDictType
from bridge import *
warnings.simplefilter("ignore")
join(20)
torch.manual_seed(0)
model = FSDP(torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 2 if CONTROL else 1)), device_id=torch.device("cpu"))
before = model(torch.ones(2, 8)); before.sum().backward()
try:
    with FSDP.state_dict_type(model, StateDictType.SHARDED_STATE_DICT):
        state = model.state_dict()
        checkpoint.save(state, checkpoint_id="saved"); checkpoint.load(state, checkpoint_id="saved")
        model.load_state_dict(state)
except BaseException as error:
    say(repr(error)[:100]); sys.exit(1)
assert torch.equal(model(torch.ones(2, 8)), before)
dist.destroy_process_group()
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 ranks could not save and load the checkpoint"
[ $FAILED = 0 ]
