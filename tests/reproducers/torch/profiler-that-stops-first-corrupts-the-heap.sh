#!/bin/bash
# A job profiles short windows of its steps. An asynchronous all-reduce that began inside a window ends after it.
# CONTROL=1 waits for the all-reduces inside the window.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import torch, warnings
from torch.profiler import ProfilerActivity, profile
from bridge import *
warnings.simplefilter("ignore")
join(20)
for step in range(150):
    tensors = [torch.ones(1000) for _ in range(20)]
    start = lambda: [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    if RANK == 0:
        with profile(activities=[ProfilerActivity.CPU], record_shapes=True) as window:
            works = start()
            if CONTROL: mark(f"step{step}"); [work.wait() for work in works]
        del window
        # The program goes on, and takes memory that the profiler has given back.
        notes = [bytearray(size) for size in (600, 5_000, 40_000, 70_000, 100_000) for _ in range(20)]
        mark(f"step{step}")
    else:
        deadline = time.time() + 15
        while not os.path.exists(f"step{step}") and time.time() < deadline: time.sleep(0.001)
        works, notes = start(), []
    for work in works: work.wait()
    assert all(tensor.eq(2).all() for tensor in tensors)
    if any(note.count(0) != len(note) for note in notes): say(f"in step {step}, unrelated memory was overwritten"); os._exit(1)
dist.destroy_process_group()
J
start_ranks 2> errors; wait "${PIDS[0]}" 2> /dev/null; code=$?
grep -a -m1 -E 'free\(|malloc|corrupt' errors
echo "the profiled rank exited with $code"
[ $code = 0 ]
