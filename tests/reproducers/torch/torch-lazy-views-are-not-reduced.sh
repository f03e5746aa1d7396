#!/bin/bash
# Two ranks reduce a conjugated tensor, its imaginary part, and a sparse complex tensor. Each call should give the sum or be
# refused (P3). PyTorch hands the backend a temporary, so Gloo has this fault too. The control uses plain tensors.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, wrong = dist.get_rank(), {}
def conjugated():
    tensor = torch.tensor([1 + 2j]).conj()
    return tensor.resolve_conj() if CONTROL else tensor
def attempt(name, tensor, call):
    expected = 2 * tensor.to_dense()
    try: call(tensor)
    except RuntimeError: return
    if not torch.equal(tensor.to_dense(), expected): wrong[name] = tensor.to_dense().tolist()
attempt("reduce of conj()", conjugated(), lambda tensor: dist.reduce(tensor, 0))
attempt("reduce_scatter into conj()", conjugated(), lambda tensor: dist.reduce_scatter_tensor(tensor, tensor.repeat(2)))
attempt("all_reduce of conj().imag", conjugated().imag, dist.all_reduce)
attempt("sparse complex all_reduce", torch.tensor([1.0 if CONTROL else 1j]).to_sparse(), dist.all_reduce)
if rank == 0: verdict(wrong, f"left as they were, with no error: {wrong}")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
