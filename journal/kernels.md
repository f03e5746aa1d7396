# The arithmetic of reductions

A float16 sum cost 24 times as much as a float32 sum of equal bytes, and made a whole call 3.7 times as long. Averages and bfloat16 cost 5 to 11 times as much.

| s/GB in cache on Zen 5, in three runs by turns | Before | After | By |
| --- | --- | --- | --- |
| float32 sum | 0.023 to 0.024 | 0.022 to 0.026 | |
| float16 sum | 0.52 to 0.58 | 0.048 | F16C, chosen at run time |
| float16 average | 0.62 to 0.66 | 0.064 to 0.072 | The same |
| bfloat16 sum | 0.13 | 0.059 to 0.070 | Two values in each 32-bit lane, which needs no shuffles |
| bfloat16 average | 0.18 | 0.09 to 0.11 | The same |
| float32 average | 0.24 to 0.27 | 0.069 to 0.077 | A plain average for each block of 256 values that are far from overflow and from subnormals |
| float64 average | 0.26 | 0.076 to 0.086 | The same |

Old and new gave the same hash for every 16-bit value against every seventh, and for 300 random buffers of each type. A test compares long runs with lone elements, which take no shortcut.
A prototype gave the shortcut up for the rest of a chunk at its first odd value. Here each block decides for itself.

In one run of `bench/beside_mpi` with four ranks, a float16 sum of 4.7 MB took 1.07 times a float32 sum's time on one host, and 1.18 times between namespaces. The minimum, maximum and product of float16 still convert in software.

That run also shows what is left. Between four namespaces, a sum of 52 KB took 4.1 times as long as under Open MPI, and one of 4.7 MB 1.26 times. On one host they took 1.8 and 0.52 times as long.
