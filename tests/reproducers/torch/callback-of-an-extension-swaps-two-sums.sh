#!/bin/bash
# A C++ extension attaches a callback to a sum's future, which starts another sum. It does so within backward(), as a DDP hook
# would, and the next call follows. The callback runs at once on rank 0 and later on rank 1, and the first of the two sums is wrong.
# CONTROL=1 waits for the callback.
LIMIT=240
. "$(dirname "$0")/../lib/jobs.sh"
cat >chain.cpp <<'CPP'
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>
#include <torch/csrc/utils/pybind.h>
#include <thread>
PYBIND11_MODULE(chain, module) {
  module.def("sum_later", [](c10::intrusive_ptr<c10d::ProcessGroup> group, at::Tensor tensor, bool waits) {
    std::vector<at::Tensor> first{at::ones(1)};
    if (group->getRank() == 0) std::this_thread::sleep_for(std::chrono::seconds(1));
    const auto work = group->allreduce(first);
    if (group->getRank() == 0) work->wait();
    const auto summed = work->getFuture()->then([=](c10::ivalue::Future&) {
      std::vector<at::Tensor> second{tensor};
      return c10::IValue(group->allreduce(second)->wait());
    }, c10::BoolType::get());
    if (waits) summed->wait();
  });
}
CPP
flags=$("$PY" -c 'import sysconfig, torch.utils.cpp_extension as torch
print(*(f"-isystem{each}" for each in [*torch.include_paths(), sysconfig.get_path("include")]),
      *(f"-L{each} -Wl,-rpath,{each}" for each in torch.library_paths()))') || exit 2
# shellcheck disable=SC2086
c++ -std=c++20 -shared -fPIC -fvisibility=hidden chain.cpp $flags -lc10 -ltorch_cpu -ltorch_python -o chain.so || exit 2
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
import chain
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=20))
count, loss, weight = torch.tensor([1]), torch.tensor([1000]), torch.ones(1, requires_grad=True)
def hook(_):
    chain.sum_later(dist.group.WORLD, count, bool(CONTROL))
    dist.all_reduce(loss)
weight.register_hook(hook)
dist.barrier()
try:
    weight.sum().backward()
    dist.barrier()
except RuntimeError as error:
    print(error)
verdict((int(count), int(loss)) != (2, 2000), f"rank {dist.get_rank()} got {int(count)} and {int(loss)}, for 2 and 2000")
os._exit(0)
J
local_ranks
conclude
