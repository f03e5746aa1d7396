# What the fixes of release 0.3 cost

Release 0.2 (1d80f44) and 55fb92d ran in turn, three times each, on a quiet 32-core AMD EPYC virtual machine. Each cell lists the
three runs in order. The fixes were timed together, so the causes in the last column come from reading the code.

| Measure | 0.2 | 0.3 | Likely cause |
| --- | --- | --- | --- |
| One stream, one lane, Gbit/s | 21.4, 17.4, 20.0 | 20.7, 19.2, 21.2 | No change |
| One stream, 8 lanes, Gbit/s | 79.2, 80.5, 83.8 | 73.4, 71.5, 73.9 | Not found |
| Round trip, event-driven, µs | 98, 125, 95 | 124, 106, 101 | No clear change |
| Round trip, blocking, µs | 104, 136, 110 | 147, 137, 124 | Payloads are released on another thread |
| The same, 99th percentile | 173, 208, 185 | 328, 312, 258 | The same |
| `send` of 2 GiB on tmpfs, s | 2.22, 2.38, 2.03 | 2.49, 2.31, 2.37 | The digest, which runs at 11 GB/s where the CRC ran at 41 |
| NCCL plugin, 4 KB, one lane, µs | 26, 27, 45 | 58, 44, 45 | A receive waits for its sender's confirmation |
| The same, four lanes | 27, 28, 35 | 62, 46, 49 | The same |
| NCCL plugin, 100 MB, one lane, Gbit/s | 13.5, 11.5, 11.3 | 5.2, 6.6, 4.8 | That, and every receive is copied once more |
| The same, four lanes | 27.6, 23.3, 24.2 | 15.8, 12.8, 13.3 | The same |
| NCCL plugin, 1 GB, one lane, Gbit/s | 13.5, 10.0, 9.9 | 4.6, 5.0, 4.4 | The same |
| The same, four lanes | 25.0, 21.0, 24.5 | 13.9, 19.2, 9.3 | The same |
| All-reduce between namespaces, 4 KB, ms | 0.29, 0.38, 0.26 | 0.36, 0.33, 0.39 | A collective ends only once it is delivered |
| 1 MB | 2.2, 2.6, 2.2 | 2.4, 2.6, 2.9 | The same |
| 25 MB | 28, 33, 28 | 31, 28, 34 | No clear change |
| 100 MB | 110, 114, 93 | 115, 95, 120 | No clear change |
| All-reduce on one host, 4 KB, ms | 0.069, 0.080, 0.068 | 0.102, 0.119, 0.097 | A collective ends only once it is delivered |
| 1 MB | 0.45, 0.71, 0.54 | 0.74, 0.67, 0.73 | The same |
| 25 MB | 11.8, 15.6, 9.6 | 12.3, 11.7, 12.3 | No clear change |
| 100 MB | 39, 47, 38 | 38, 38, 41 | No change |
| A small collective behind one of 200 MB, ms | 1.2, 1.2, 1.0 | 79, 86, 92 | Collectives end in the order of their calls |

After the later fixes, 0.2 and bcdd8ed ran in the same way. The plugin had also copied early slices twice, which was a slip.

| Measure | 0.2 | 0.3 |
| --- | --- | --- |
| One stream, one lane, Gbit/s | 20.3, 21.0, 20.0 | 18.5, 17.6, 20.6 |
| One stream, 8 lanes, Gbit/s | 78.7, 77.3, 77.4 | 74.4, 78.0, 73.5 |
| Round trip, event-driven, µs | 100, 89, 102 | 92, 111, 108 |
| Round trip, blocking, µs | 114, 99, 112 | 109, 128, 112 |
| The same, 99th percentile | 193, 157, 183 | 232, 283, 274 |
| NCCL plugin, 4 KB, one lane, µs | 26, 30, 26 | 42, 70, 45 |
| The same, four lanes | 28, 31, 29 | 41, 63, 43 |
| NCCL plugin, 100 MB, one lane, Gbit/s | 14.2, 13.9, 12.4 | 9.8, 6.8, 8.6 |
| The same, four lanes | 26.7, 26.6, 27.7 | 19.6, 11.6, 12.9 |
| NCCL plugin, 1 GB, one lane, Gbit/s | 12.5, 13.1, 12.0 | 10.1, 9.1, 8.3 |
| The same, four lanes | 24.7, 23.8, 27.1 | 18.4, 17.2, 14.0 |

Then 8b59706 and 3643fcf ran in the same way. The all-reduces are blocking, in PyTorch, between two ranks on one host, and each figure is a
run's median.

| Measure | 8b59706 | 3643fcf | Cause |
| --- | --- | --- | --- |
| One stream, one lane, Gbit/s | 19.3, 19.3, 22.7 | 20.7, 18.4, 21.1 | No change |
| One stream, 8 lanes, Gbit/s | 72.2, 73.7, 70.8 | 67.5, 64.3, 77.9 | No clear change |
| Round trip, event-driven, µs | 106, 97, 103 | 94, 101, 98 | No change |
| Round trip, blocking, µs | 113, 132, 109 | 112, 120, 119 | No change |
| All-reduce, 4 KB, ms | 0.082, 0.069, 0.076 | 0.061, 0.068, 0.057 | No clear change |
| 16 MB | 4.3, 3.6, 3.6 | 4.2, 3.3, 3.1 | No change |
| The same with a signal handler, 4 KB | 0.075, 0.048, 0.049 | 0.095, 0.086, 0.062 | [The call works on copies](bugs/handler-changes-a-blocking-calls-tensors.md) |
| 16 MB | 3.8, 3.4, 3.8 | 9.9, 9.1, 8.4 | The same |

The last fixes to heartbeats, commits and `recv` show no clear change in three alternating runs. A transfer is 1 MB from `send` to `recv` on one
host, with their start.

| Measure | 19c7e52 | a1fc3a9 |
| --- | --- | --- |
| One stream, one lane, Gbit/s | 21.2, 21.0, 22.0 | 20.6, 21.9, 21.3 |
| One stream, 8 lanes, Gbit/s | 73.7, 72.8, 73.0 | 83.2, 77.6, 74.9 |
| Round trip, event-driven, µs | 102, 100, 125 | 101, 96, 97 |
| Round trip, blocking, µs | 121, 107, 134 | 125, 136, 107 |
| A transfer, mean of 20, ms | 187, 186, 186 | 187, 187, 186 |

A durable receiver then came to [sync each message's place](bugs/restored-history-vouched-for-other-bytes.md) before the hand-over. The machine was noisy, and only the
flushed step shows a change. The durable streams are between two Python processes on one host, with the state on the machine's disk.

| Measure | 1fc508e | 0ce3893 |
| --- | --- | --- |
| One stream, one lane, Gbit/s | 19.1, 21.5, 19.2 | 14.8, 21.6, 21.0 |
| One stream, 8 lanes, Gbit/s | 75.8, 76.1, 66.1 | 74.4, 79.4, 90.2 |
| Round trip, event-driven, µs | 145, 102, 135 | 150, 105, 106 |
| Round trip, blocking, µs | 182, 105, 167 | 190, 145, 122 |
| Durable, a step of 100 B that is sent, committed and flushed, ms | 1.17, 0.76, 1.07 | 1.63, 1.38, 1.07 |
| Durable, 100 B messages with a commit after each 1,000, thousands a second | 32, 123, 50 | 56, 23, 105 |
| Durable, 1 MiB messages with a commit after each 64, Gbit/s | 12.4, 17.9, 14.1 | 17.2, 12.0, 16.8 |

Testers saw two more costs on a busy machine, so these figures are rough. With syncs of 400 to 700 ms, a durable stream took 3.5 to 4 times as long. An average of
integers in PyTorch takes 2 to 5 times as long, since it is now exact and its ranks compare its type.

```sh
taskset -c 0-15 build/bench/datapath/datapath_bench --mtu 9000 --rounds 3 --only lane throughput
build/bench/datapath/datapath_bench --mtu 1500 --rounds 1 --only taketurns latency
bench/nccl/compare.py build speed
bench/collective/beside_gloo.py --rounds 1 --cores 2 --calls all_reduce      # and with --namespaces
bench/collective/beside_gloo.py --rounds 1 --cores 2 --calls small_behind --sizes 2e8
```
