"""What the nodes send. Everything follows from names and numbers, so that the checker can work out each answer."""

import functools
import random
import zlib

import numpy as np

POOL = np.random.default_rng(1).bytes(16 << 20)
SIZES = {
    "tiny": lambda dice: dice.choice([0, 1, 7, 100, 1400, 1438, 1439]),
    "mixed": lambda dice: int(2 ** dice.uniform(0, 19)),
    "large": lambda dice: int(2 ** dice.uniform(15, 22)),
}


def piece(size, *names):
    offset = random.Random(repr(names)).randrange((len(POOL) - size) // 8) * 8
    return memoryview(POOL)[offset : offset + size]


def message(profile, *names):
    return piece(SIZES[profile](random.Random(repr(names) + "size")), *names)


def message_count(profile, *names):
    return random.Random(repr(names)).randrange(1, {"tiny": 3000, "mixed": 500, "large": 60}[profile])


def chained(chain, size, crc):
    """The effect of a message on a receiver's saved state."""
    return zlib.crc32(f"{size} {crc}".encode(), chain)


KINDS = ["all_reduce"] * 3 + [
    "barrier",
    "broadcast",
    "reduce",
    "reduce_scatter",
    "all_gather",
    "gather",
    "scatter",
    "all_to_all",
    "shift",
    "any_source",
]


FLOATS = {"float16": 7, "bfloat16": 1, "float32": 255, "float64": 255}  # With the largest value that each is given.
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)] + ["bool"]
REDUCTIONS = {
    "sum": np.add,
    "average": np.add,
    "product": np.multiply,
    "min": np.minimum,
    "max": np.maximum,
    "bit_and": np.bitwise_and,
    "bit_or": np.bitwise_or,
    "bit_xor": np.bitwise_xor,
}
FACTORS = np.array([1, 1, 1, 1, -1, -1, 2, 0.5], np.float32)


def call(name, attempt, step, job, size=None):
    """One step of a group. Its `count` is the number of elements in a block."""
    dice = random.Random(repr((name, attempt, step)))
    size = size or len(job["hosts"])
    kind = dice.choice(job["calls"] or (KINDS if size > 1 else KINDS[:-2]))
    reduction = dice.choice([*REDUCTIONS, "sum", "average", "average"])
    is_float = reduction == "average" or not reduction.startswith("bit") and dice.random() < 0.5
    plan = {
        "kind": "shift" if kind == "any_source" and not job["any_source"] else kind,
        "root": dice.randrange(size),
        "type": dice.choice(list(FLOATS) if is_float else INTEGERS),
        "ranks": size,
        "reduction": reduction if "reduce" in kind else None,
        "waits": dice.random() < 0.4,
    }
    total = 2 ** dice.uniform(
        *dice.choice([(0, 10), (10, 17), (17, job["largest"]), (job["largest"] - 3, job["largest"])])
    )
    total = min(total, 2 ** job["largest"])
    blocks = 1 if kind in ("all_reduce", "reduce", "broadcast") else size
    plan["count"] = max(1, int(total) // blocks // storage(plan).itemsize)
    plan["waits"] |= total > 1 << 22
    return plan


def storage(plan):
    return np.dtype("uint16" if plan["type"] == "bfloat16" else plan["type"])


def stored(plan, numbers):
    if plan["type"] == "bfloat16":
        return (numbers.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16)
    return numbers.astype(plan["type"])


def numbers_in(plan, block):
    if plan["type"] == "bfloat16":
        return (block.astype(np.uint32) << 16).view(np.float32)
    return block.astype(np.float32) if plan["type"] == "float16" else block


def values(plan, *names):
    """Numbers whose sums and products are exact in any order."""
    data = np.resize(np.frombuffer(piece(min(plan["count"], 8_000_009), *names), np.uint8), plan["count"])
    if plan["type"] in FLOATS:
        return stored(plan, FACTORS[data & 7] if plan["reduction"] == "product" else data & FLOATS[plan["type"]])
    return stored(plan, data & 1 if plan["type"] == "bool" else data.view(np.int8))


def reduced(plan, blocks):
    result = functools.reduce(REDUCTIONS[plan["reduction"]], (numbers_in(plan, block) for block in blocks))
    return stored(plan, result / plan["ranks"] if plan["reduction"] == "average" else result)


def checksums(plan, blocks):
    """An average may be rounded at each step, so it is judged by the whole sum that it is nearest to."""
    if plan["reduction"] == "average":
        blocks = [np.rint(numbers_in(plan, block) * plan["ranks"]) for block in blocks]
    return [zlib.crc32(block) for block in blocks]


def provocation(name, era, job, size):
    """How the program itself ends a generation: after which step, in which way, and through which rank."""
    dice = random.Random(repr((name, era)))
    if not job["churn"] or size < 3:
        return float("inf"), None, None
    return dice.randrange(job["churn"]), dice.choice(["abort", "leave", "exclude"]), dice.randrange(size)


def slice_of(name, attempt, rank, channel, number):
    """What a rank of an NCCL ring sends."""
    dice = random.Random(repr((name, attempt, rank, channel, number)))
    return piece(
        dice.choice([0, 16, 4096, 131072, 524288, int(2 ** dice.uniform(0, 19))]), name, attempt, rank, channel, number
    )
