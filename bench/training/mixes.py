"""The sets of jobs that real_jobs.py trains side by side."""

import random
from typing import NamedTuple

STYLES = ("ddp", "fsdp", "hsdp", "ckpt")


class Job(NamedTuple):
    style: str  # "ckpt" is DDP with asynchronous checkpoints.
    width: int
    layers: int
    pause_ms: float
    steps: int
    ranks: int = 2


def _draw(style: str, gbit: float, source: random.Random) -> Job:
    """A job that pauses for 2.5 to 4 times as long as it sends, and takes about 35 s alone."""
    width, layers = 32 * source.randint(7, 14), source.randint(2, 6)
    model_bits = 32 * 12 * width**2 * layers
    send_ms = model_bits * (1.5 if style == "fsdp" else 1) / (gbit * 1e6)
    pause_ms = send_ms * source.uniform(2.5, 4)
    return Job(style, width, layers, round(pause_ms), round(35e3 / (send_ms + pause_ms)), 4 if style == "hsdp" else 2)


def mix(name: str, seed: int | None, gbit: float) -> list[Job]:
    """Four jobs. Without a seed, they ask for a little over 90% of 1 Gbit/s."""
    if seed is not None:
        source = random.Random(seed)
        return [_draw("ddp", gbit, source)] * 4 if name == "like" else [_draw(style, gbit, source) for style in STYLES]
    if name == "like":
        return [Job("ddp", 384, 4, 800, 40)] * 4
    return [
        Job("ddp", 384, 4, 600, 45),
        Job("fsdp", 256, 4, 500, 60),
        Job("hsdp", 320, 4, 700, 45, ranks=4),
        Job("ckpt", 256, 3, 250, 110),
    ]
