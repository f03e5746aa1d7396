#!/bin/bash
# Four hosts start two sums of tensors on a device, and all but rank 0 are late. A signal's handler on rank 0 puts other values into
# the tensors, as for saving averaged weights, and then puts the old ones back. The others call meanwhile, or after 7 s. Every rank's second
# sum then has the handler's values in it. CONTROL=1 keeps the tensors on the CPU.
. "$(dirname "$0")/../lib/device.sh"
ip link add switch up type bridge || exit 2
for n in 0 1 2 3; do
  ip netns add h$n && ip -n h$n link set lo up && ip link add to-h$n up master switch type veth peer name eth0 netns h$n &&
    ip -n h$n address add 10.0.0.$((n + 1))/24 dev eth0 && ip -n h$n link set eth0 up || exit 2
done
export WORLD_SIZE=4 MASTER_ADDR=10.0.0.1 GLOO_SOCKET_IFNAME=eth0
cat >job.py <<'J'
import contextlib, signal, time, late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
rank, tensors = dist.get_rank(), [torch.ones(500_000).to("cpu" if CONTROL else "late") for _ in range(2)]
def save_averaged_weights(*_):
    own = [each.clone() for each in tensors]
    for each in tensors:
        each.fill_(1000)
    late_device.synchronize()
    tell("saving")
    time.sleep(2)
    for each, values in zip(tensors, own):
        each.copy_(values)
    late_device.synchronize()
signal.signal(signal.SIGUSR1, save_averaged_weights)
if rank != 0:
    with contextlib.suppress(TimeoutError): hear("saving", 7)
works = [dist.all_reduce(each, async_op=True) for each in tensors]
if rank == 0:
    signal.raise_signal(signal.SIGUSR1)
for work in works:
    work.wait()
sums = [each.cpu().max().item() for each in tensors]
verdict(sums != [4, 4], f"rank {rank} got the sums {sums} of four ones")
dist.destroy_process_group()
J
sleep 1.1
for n in 0 1 2 3; do RANK=$n on h$n "$PY" job.py & done
wait
conclude
