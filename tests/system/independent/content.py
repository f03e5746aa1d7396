"""Seeded messages: each is a slice of one pool of random bytes, so either end can make any of them at once."""

import random

LARGEST = 24 << 20


def pool(seed: str) -> bytes:
    return random.Random(seed).randbytes(LARGEST + (1 << 20))


def extent(stream: int, number: int, largest: int, mostly_tiny: bool = False) -> tuple[int, int]:
    """A message's offset in the pool, and its size."""
    draw = random.Random(stream << 40 | number)
    size = draw.choice([0, 1, draw.randrange(3000), int(largest ** draw.random()), *[draw.randrange(largest)] * 3])
    if mostly_tiny and draw.random() < 0.9:
        size = draw.randrange(draw.choice([2, 40, 300]))
    return draw.randrange(1 << 20), min(size, largest)
