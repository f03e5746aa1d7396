# Measuring against the kernel's TCPs

A comparison on our own switch with our own Reno proves little. The kernel fabric puts the same workers on namespaces,
veth and tbf, and on CUBIC, Reno and BBR. Current figures are in docs/results.md.

## How large a unit should a queue drop?

tbf queues and drops a segmented send whole, up to 64 KB, which no switch does. An earlier study suggested that this
helps CUBIC interleave. So I began with one segment at a time (`gso_max_segs 1`).

| slowdown at 1 Gbit/s, 3 or 4 cores | single packets | batches of a twentieth of the buffer |
| --- | --- | --- |
| one job: ours | 1.247 | 1.008 |
| one job: CUBIC, Reno, BBR | 1.022, 1.010, 1.597 | 1.006, 1.005, 1.006 |
| four jobs for 10 s: ours, CUBIC, BBR | 1.423, 1.205, 1.692 | 1.018, 1.142, 1.254 |
| cores for one CUBIC job | 0.36 | 0.03 |

Single packets measured the machine: about 18 us a packet, since tbf sets a timer for each and the sender's core forwards
it through every hop. With batches all four are level alone, which is the precondition for comparing them. Both sides
get the same unit. The losing design is the same code with `kBatchesPerBuffer` very large and every interface limited.

I had expected to need RPS, as a prototype did, to move forwarding off the sender's core. A user namespace may not set it.
With batches, and a tbf on the NIC too, it was not needed.

## Was TCP treated fairly?

Time lost on four-jobs, mean and range of three seeds, one core a run:

| setting | CUBIC | Reno |
| --- | --- | --- |
| as shipped: least timeout 25 ms, no slow start after idle | 0.094 (0.054-0.119) | 0.069 (0.029-0.114) |
| slow start after idle | 0.067 (0.044-0.084) | 0.143 (0.134-0.152) |
| least timeout 200 ms, the kernel's default | 0.073 (0.067-0.082) | 0.103 (0.057-0.178) |
| least timeout 5 ms | 0.120 (0.099-0.146) | 0.113 (0.061-0.161) |

No setting wins for both, and the seeds overlap, so the usual data-centre tuning stays. The best single run, 0.029, was
still five times ours of that day, 0.006.

On rack-scale every TCP stays near 1.65, and I suspected the rig. But with 12 cores, 22% busy, CUBIC gave 1.71. Twelve
rings in lockstep should take 200 + 4 x 60 x 1.04 = 450 ms, which is 1.73. A ring ends with the slowest of eight flows, which
probably averages away the accidents that separate single flows; I did not isolate that.

## Routes without policy routing

A scenario's route depends on both ends, and IP routes on the destination. So each worker has one address for each peer.
Every interface has the same hardware address and one permanent neighbour, which avoids ARP and the kernel's global limit
on neighbours. The kernel that I had lacks netem, so loss is a BPF filter, and [delay](lab-fabrics.md) a process.
