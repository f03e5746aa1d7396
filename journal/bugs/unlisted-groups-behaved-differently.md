# A group from `process_group` behaved unlike others

## Found by

Two testers of the PyTorch backend, and then a search for every use of PyTorch's tables.

## How it showed

A sparse complex sum returned each rank's own entries. A death raised a `ValueError` from PyTorch's logger. Two threads could not be ranks of one group.
`get_rank`, `get_backend`, `destroy_process_group`, functional collectives and `shrink` refused the group, and a hook's timeout in it was 30 minutes.
If it was made before the default group, later subgroups inherited its options and its nonce.

## Cause

The group was in none of PyTorch's tables, and one function of the backend knew a second list. It also passed for the default group while there was none, and its carrier and endpoint were named by the meeting alone.
Threads that made their first groups at once could also load the extension twice, which a lock now prevents.

## Fix

| Option | Verdict |
| --- | --- |
| Ask the second list everywhere, and patch the logger | It leaves out all of PyTorch's own functions. |
| Enter the group in the tables | It would never be freed, and would end with the default group. PyTorch 2.7 also counts that table to name groups, so ranks would differ. |
| **Let the tables answer for it, without listing it** | Chosen. The five tables are wrapped when a process makes its first such group. |

A global rank is what `dist.get_rank()` gives on that member. Members of several jobs can share one. Taking the group's own ranks for global ones would then make PyTorch's comparisons with `get_rank()` wrong in silence.
So each such member knows only its own, and has made-up numbers for the rest. `group_src` and `group_dst` work, and a `src` that is ambiguous fails.

## Test

tests/system/torch/test_elastic_standalone.py, `torch/*-in-an-unlisted-group` and `torch/ranks-in-one-process-cannot-make-a-group`.
