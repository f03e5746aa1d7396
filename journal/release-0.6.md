# Checking release 0.6

## Regressions against 0.5

The new law had been tuned on jobs that share a link, and never timed through most interfaces. So release 0.5 (0210fb3d) and the new law ran by turns, three times each, on 32 cores.
Calls through C++, C, Python and PyTorch, the NCCL plugin, the data path and `send` were as fast or up to 15% faster. Three cases were far slower, and the simulator had shown none of them.

| Case | 0.5 | The new law at first |
| --- | --- | --- |
| A sum of 250 KB among four hosts, 2 ms apart | 9 to 10 ms | 23 to 57 ms |
| An all-gather of 4 MB, 10 ms apart | 29 to 30 ms | 52 to 72 ms |
| The pause when the faster of two NICs, of 2,000 and 100 Mbit/s, begins to drop all | 43 to 124 ms | 968 to 1,398 ms |
| Crossed NICs (`1000+250>250+1000`), as a part of their sum | 0.86 to 0.89 | 0.43 to 0.90 |

### A start that a waking host ends

A burst begins at a weight of about 1/400, so its first targets are 10 to 30 µs. Its first packet finds a sleeping receiver, and is 40 to 200 µs late. That ended the flow's start.
Its peak was then only what the ring's short steps had offered, 84 Mbit/s on a path of 2,000, and a later burst needed 15 round trips to leave it behind.

The simulator shows this once `simulated_group` is given `--jitter 0.05`. Cells give the median call over its limit, for a sum of 250 KB and one of 2 MB, in the geometric mean of four seeds.

| A start goes on below | 2 ms | 10 ms | 40 ms |
| --- | --- | --- | --- |
| The law of 0.5 | 2.64, 1.18 | 3.67, 2.17 | 4.38, 2.87 |
| The target | 4.40, 1.20 | 5.08, 2.97 | 4.30, 4.46 |
| A third of the reach | 3.47, 1.19 | 3.49, 1.96 | 3.98, 3.28 |
| The same, and a small burst keeps its opening rate through all its steps | 3.22, 1.19 | 3.38, 1.93 | 3.98, 3.28 |
| **The reach** | 2.52, 1.20 | 3.49, 1.91 | 3.98, 2.88 |
| The same, with the opening rate kept | 2.50, 1.21 | 3.38, 1.90 | 3.98, 2.88 |

The reach is 0.8 of the round trip beyond 1 ms, and at most 3 ms, so short paths are untouched. It holds for a burst's first 16 round trips, or a newcomer could stay in its start beside flows that hold a short queue.
Keeping the opening rate was the first guess, since traces showed the pace falling to 81 Mbit/s on a queue that was predicted from bytes never sent. It adds nothing once the start lasts, and was left out.
On seeds 1500 to 1505, the scorecard's `long-trip` went from 1.305 to 1.280, `far-80ms` from 1.037 to 1.044, and its other long rows moved by 0.005 or less.

### A law that remembers a lost NIC

The dead NIC's losses came without a queue, so they passed for a policer at 1,800 Mbit/s, whose least rate was 4.5 times the remaining NIC's. The queue then never drained, and the flow competed with itself.

| Option | Pauses, ms |
| --- | --- |
| None | 1,127 and 1,152 |
| A policer's least rate holds only without a queue | 980 and 715 |
| **A flow that keeps under 0.4 of its rails' shares gets a new controller** | 95 and 280, with the former too |

The flow knows that it has lost a NIC, so it need not find out from loss. The pause is still longer than 0.5's, and that was not traced.

### Buckets on several NICs

A span counts toward the peak if it began behind a queue, since a shaper's bucket is then empty. With several NICs the queue may be another one's. Peaks reached 29 Gbit/s on NICs of 1.25, and a flow that never pauses kept them.
One held drain then began a contest at 2.5 times that peak, whose floods kept the rails from finding their balance.

| Option | Runs of crossed NICs at 0.8 of their sum or more |
| --- | --- |
| None | 3 of 8 |
| No contest at all, to find the cause | 5 of 6, on a busy machine |
| The peak falls toward the sound one whenever there is a queue | 2 of 6, on a busy machine |
| **That, and a queue proves nothing of the buckets** | 16 of 16, at 0.93 to 0.97 |

It is limited to flows on several rails. A lone flow that never pauses, behind one shaper, still keeps the peak of its start.

## State of earlier releases

Real builds of 0.1 (20deb52), 0.2 (1d80f44), 0.3 (4e64cbff), 0.4 (9a5212b5) and 0.5 began streams and transfers, and were killed.

- `upgraded-transfer-resumes.py` passed with each, and so did `killed-stream-of-each-release-resumes.py`.
- A separate program resumed each release's stream with each of the changelog's three statements, and checked every message. All 15 finished. Four of the six from before 0.3 first failed with `diverged` and had to be reopened, as the steps for 0.4 say.
- Of the 48 reproducers that use an earlier release or its helpers, 43 passed and four failed as `open.toml` expects.
  `slow-rerun-of-a-finished-sender-fails.sh` reached its time limit once, on a busy machine beside a script that loads the disk. That run left no trace, and 27 more passed.

## Programs of 0.5

| Unchanged from 0210fb3d | Outcome |
| --- | --- |
| The guides' 19 tests of snippets in C, C++, Python and the shell | 18 pass. The durable stream is refused. |
| The nine examples in C, C++ and Python | Eight run. `running_total.cpp` is refused. |
| The 19 tests of PyTorch's guides and examples | All pass. |
| The 225 tests of the Python module | Three durable streams are refused, and three tests of the module's own list of methods fail. |
| The scenarios | All load. |

Each refusal names the missing statement, which is the changelog's first step. No option of the program, variable or metric has gone.

## Packages

- The portable wheel went into a new environment, where it ran 0.5's PyTorch programs.
- `apt-get` installed and removed the Debian package on an overlay of the system. It copied a file, simulated a scenario, compiled a C example through pkg-config, and its plugin loaded. It lacked the changelog, which is now installed.
- CI installs from a git URL into a new conda environment, with `--no-build-isolation`, and uses that. With isolation it was not tried, since no package index could be reached.

## The release

0.5 and the final law ran by turns, three times each, on a quiet machine with 32 cores, with the benchmarks side by side. Cells give the geometric mean of the medians' ratios, new over old.

| Layout of `bench/beside_mpi` | C++, small calls | C++, bulk | PyTorch, small | PyTorch, bulk |
| --- | --- | --- | --- | --- |
| `host:4` | 0.81 | 0.86 | 0.91 | 0.91 |
| `net:2` | 0.91 | 0.87 | 0.95 | 0.95 |
| `net:4` | 0.91 | 0.91 | 1.00 | 0.92 |
| `10gbit:2` | 1.09 | 1.04 | 1.03 | 1.03 |

Streams through C++, C and Python took 0.86 to 0.91 of their time. The plugin carried 31 to 33 Gbit/s against 26 to 30, 22 to 26 against 19 to 24 at an MTU of 1,500, but 16 to 23 against 19 to 25 with slices of 128 KiB.
Calls on paths of 2 and 10 ms took 0.97 and 1.05. Among those, a broadcast of 4 MB at 10 ms took 53 to 58 ms against 42 to 44, and a sum 54 to 62 against 48 to 52.

On a noisy machine, shortly before, a sum of 400 MB over 40 ms with 0.1% loss took 1.9 to 3.3 s against 4.2 to 5.1, after its first call. A sum of 6 MB among four hosts at 1 Gbit/s took 0.4 of its CPU time.

These are the targets of [the work on short calls](short-calls.md), on four cores of another, busy machine, at real-time priority. There Gloo is faster beside us than it was on the quiet one, so compare no figures across the two.

| | Three runs | Target |
| --- | --- | --- |
| C++ bulk calls against MPI: time, CPU time, the worst | 1.16–1.22, 1.46–1.49, 3.0–4.4 | 0.9, 1.2, 2 |
| PyTorch's against Gloo | 0.69–0.71, 0.86–0.93, 4.0–4.2 | 0.45, 0.65, 1.2 |
| A sum of 52 KB among four hosts, against MPI | 2.8–3.3 | 2.5 |
| A float16 sum against our float32 one | 1.10 | 1.25 |
| CPU time at 2 and 5 Gbit/s, against Gloo | 1.8–2.2, 2.4–2.8 | 1.4 |

The first version (36c8b79) ran by turns with this one too, three times each. Its collectives and Python module were not timed.

| | The first version | 0.6 |
| --- | --- | --- |
| One stream on one thread, Gbit/s | 14.6–18.2 | 16.9–21.3 |
| Three endpoints | 32–35 | 35–47 |
| A round trip of 64 bytes, µs | 79–92 | 20–24 |
| `send` of 1 GB on tmpfs, Gbit/s | 8.8–11.6 | 8.7–9.5 |
| Its CPU time, s | 2.3–2.8 | 4.3–4.8 |

Release 0.5 already had that cost of `send`. It was not traced.

## A regression that partly remains

It showed only in the last measurements, after the law had been frozen. In `simulated_group --ranks 64 --calls all_to_all --sizes 4e6 --buffer 0.5 --repeats 3`, later calls take 1.91 times their limit, and 1.09 under 0.5's law.
With the default buffer they take 4.3, and with 256 ranks 4.1. The first call is as fast as ever, no packet is lost, and the law had this before its last fixes.

Each flow carries about 90 KB, under the 16 packets that a peak needs, and a trace showed 18 ms without any timing. The first suspect was the least share, which was wrong.
[The cause was the interval of probes](bugs/all-to-all-stalls-after-a-pause.md). With that fix the three cases take 1.5, 2.3 and 1.6, which is still worse than 0.5.

## No GPU

Five requests for one were refused. Neither plugin has run under real NCCL since before 0.4, and device tensors have run only on the tests' own device.
