#!/bin/bash
# P1: the Lightning recipe works as with Gloo. The usual `self.log("loss", loss, sync_dist=True)` in a validation step ends
# the job at the first epoch's end, with "cannot reduce int64 by average".
# Cause: Lightning averages its count of samples, an int64, with ReduceOp.AVG on every backend but Gloo, where it sums,
# divides and truncates. NCCL averages integers too, but this backend refuses them.
# In the control the value is logged without sync_dist.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, lightning, torch
from lightning.pytorch.strategies import DDPStrategy
from check import *
class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 1)
    def training_step(self, batch): return self.layer(batch).square().mean()
    def validation_step(self, batch): self.log("loss", batch.mean(), sync_dist=not CONTROL)
    def configure_optimizers(self): return torch.optim.SGD(self.parameters(), 0.1)
data = torch.utils.data.DataLoader(torch.ones(16, 4), 4)
trainer = lightning.Trainer(accelerator="cpu", devices=2, strategy=DDPStrategy(process_group_backend=os.environ["BACKEND"]),
                            max_epochs=1, logger=False, enable_checkpointing=False, enable_progress_bar=False)
try:
    trainer.fit(Model(), data, data)
    loss = trainer.callback_metrics["loss"].item()
    verdict(loss != 1, f"rank {trainer.global_rank}: the mean of ones is {loss}")
except RuntimeError as error:
    verdict(True, f"rank {trainer.global_rank}: {error}")
J
"$PY" job.py >/dev/null
conclude
