#!/bin/bash
# A Lightning model caches a table at its first use, as rotary embeddings do. Lightning validates under inference_mode
# for every backend but Gloo, so the guide's recipe cannot fit after validate. CONTROL=1 uses Gloo.
. "$(dirname "$0")/../lib/jobs.sh"
"$PY" -c 'import importlib.util as u; exit(not u.find_spec("lightning"))' || exit 2
cat > job.py <<'J'
import logging, lightning, torch
from lightning.pytorch.strategies import DDPStrategy
from check import *
logging.disable(logging.WARNING)

class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer, self.table = torch.nn.Linear(4, 4), None
    def training_step(self, batch):
        if self.table is None: self.table = torch.arange(4.0).cos()
        return (self.layer(batch) * self.table).sum()
    validation_step = training_step
    def configure_optimizers(self): return torch.optim.SGD(self.parameters())

data, outcome = torch.utils.data.DataLoader(torch.ones(8, 4)), None
trainer = lightning.Trainer(accelerator="cpu", devices=2, max_epochs=1, logger=False, enable_checkpointing=False,
                            enable_progress_bar=False, enable_model_summary=False,
                            strategy=DDPStrategy(process_group_backend="gloo" if CONTROL else "taketurns"))
trainer.validate(model := Model(), data, verbose=False)
try: trainer.fit(model, data)
except RuntimeError as error: outcome = str(error)[:60]
verdict(outcome, f"training ended with: {outcome or 'success'}")
J
"$PY" -m torch.distributed.run --nproc-per-node 2 job.py
conclude
