#!/bin/bash
# P1, P12: Lightning trains twice, and a harmless signal with a handler comes during a backward() of each run. Lightning puts
# all handlers back after a run, which removes that of the backend's real-time signal. The backend then sends that signal,
# and kills its own rank. BACKEND=gloo trains. CONTROL=1 sends a signal only in the second run.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import logging, os, signal, time, torch, lightning
from lightning.pytorch.strategies import DDPStrategy
from check import *
logging.disable(logging.INFO)
os.environ.update(NODE_RANK=os.environ["RANK"], LOCAL_RANK="0")
signal.signal(signal.SIGUSR1, lambda *_: None)
def slow_layer(_):
    if os.environ["RANK"] == "0" and (run or not CONTROL): os.kill(os.getpid(), signal.SIGUSR1)
    time.sleep(0.2)
class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)
    def training_step(self, batch, index):
        loss = self.layer(batch).sum()
        if index == 0: loss.register_hook(slow_layer)
        time.sleep(0.1)
        return loss
    def configure_optimizers(self): return torch.optim.SGD(self.parameters(), 0.1)
for run in range(2):
    lightning.Trainer(strategy=DDPStrategy(process_group_backend=os.environ["BACKEND"]), accelerator="cpu", devices=1, num_nodes=2,
                      max_epochs=1, barebones=True).fit(Model(), torch.utils.data.DataLoader(torch.ones(8, 4)))
    tell("trained")
J
RANK=1 "$PY" job.py 2>/dev/null &
RANK=0 "$PY" job.py
status=$?
[ -e note-trained ] || exit 2
echo "rank 0 ended with status $status"
[ $status = 0 ]
