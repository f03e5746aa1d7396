"""Trains under accelerate, Hugging Face's Trainer or Lightning: `torchrun --nproc-per-node 2 frameworks.py NAME`."""

import os
import sys
import tempfile

import taketurns_torch
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

INPUTS = torch.linspace(-1, 1, 256).reshape(-1, 1)
DATA = [{"inputs": row, "labels": 3 * row} for row in INPUTS]


class Line(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def forward(self, inputs: torch.Tensor, labels: torch.Tensor) -> dict[str, torch.Tensor]:
        return {"loss": torch.nn.functional.mse_loss(self.layer(inputs), labels)}


def with_accelerate(line: Line) -> None:
    from accelerate import Accelerator

    dist.init_process_group("taketurns")  # accelerate refuses the name, but uses a group that it finds.
    accelerator = Accelerator(cpu=True)
    optimizer = torch.optim.SGD(line.parameters(), lr=0.1)
    model, optimizer, batches = accelerator.prepare(line, optimizer, DataLoader(DATA, batch_size=1, shuffle=True))
    for batch in batches:
        optimizer.zero_grad()
        accelerator.backward(model(**batch)["loss"])
        optimizer.step()


def with_trainer(line: Line) -> None:
    from transformers import Trainer, TrainingArguments

    dist.init_process_group("taketurns")  # Before the arguments, which must name no ddp_backend.
    with tempfile.TemporaryDirectory() as folder:
        arguments = TrainingArguments(
            folder,
            use_cpu=True,
            optim="sgd",
            learning_rate=0.2,
            per_device_train_batch_size=1,
            save_strategy="no",
            report_to="none",
            disable_tqdm=True,
        )
        Trainer(line, arguments, train_dataset=DATA).train()


def with_lightning(line: Line) -> None:
    import lightning
    from lightning.pytorch.strategies import DDPStrategy

    class Module(lightning.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.line = line

        def training_step(self, batch: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
            return self.line(**batch)

        def configure_optimizers(self) -> torch.optim.Optimizer:
            return torch.optim.SGD(self.parameters(), lr=0.1)

    trainer = lightning.Trainer(
        strategy=DDPStrategy(process_group_backend="taketurns"),
        accelerator="cpu",
        devices=int(os.environ["WORLD_SIZE"]),
        max_epochs=1,
        barebones=True,
    )
    trainer.fit(Module(), DataLoader(DATA, batch_size=1, shuffle=True))


if __name__ == "__main__":
    trained = Line()
    {"accelerate": with_accelerate, "trainer": with_trainer, "lightning": with_lightning}[sys.argv[1]](trained)
    sent = sum(flow["bytes_sent"] for flow in taketurns_torch.statistics()["flows"])
    os.write(1, f"slope {trained.layer.weight.item()!r} after sending {sent} bytes\n".encode())
    dist.destroy_process_group()
