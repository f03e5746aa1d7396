# `give_hints` replaced DDP's reduction

## Found by

A tester who read the code against PyTorch's, and one who upgraded a job.

## How it showed

Under `join(divide_by_initial_world_size=False)` the last gradients were halved. The model could not be copied or saved, and compiled autograd raised.

## Cause

The hints came from a communication hook, which takes the place of DDP's own division and sum, and is kept among the model's attributes.

## Fix

The hints come from hooks on the parameters, and nothing is kept in the model. A hint for each parameter would hold the GPU's stream up hundreds of times in a pass.
DDP shows its buckets only by allocating a copy of them, and a group's count of calls shows one only after it has left. So the hook fills buckets by their sizes, as DDP does once it has arranged them.

## Cost

Each gradient costs a call of Python. In the first pass, with unused parameters, or with several types, a hint can come earlier or later than its bucket. DDP's `python_reducer` gets no hints. No GPU has run this.

## Test

tests/system/torch/test_nccl_hints.py and `torch/give-hints-*`.
