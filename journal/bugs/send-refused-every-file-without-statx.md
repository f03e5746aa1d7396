# `send` refused every file without `statx`

## How it showed

Where `statx` gives `ENOSYS`, the C library emulates it but answers `AT_STATX_FORCE_SYNC` with `EINVAL`. Only `EPERM` was
excused, and that silently (`transfer/send-refuses-every-file-without-statx`).

## Fix

One function decides whether an error means that a call is unknown or forbidden, and notes one warning for each call. All
system calls of `src/transfer`, `src/disk` and `src/os` were read:

| Call | Before | Now |
| --- | --- | --- |
| `statx`, `fstatfs`, a forbidden `FS_IOC_FIEMAP`, `mmap` of the output | Fatal | A warning. `ESTALE` and `EIO` from `statx` stay fatal. |
| `flock` of the output, `fsetxattr`, `sync_file_range`, `posix_fadvise`, `mincore` | Silent | A warning |
| `F_SETSIG` | Ignored, so that a writer's `SIGIO` would have ended `send` | It counts as no lease. |
| `flock` of the state folder | Fatal | Fatal, and the error says what is needed. Without it two processes could be one end. |
| The syncs, and the lease on a source in memory | Fatal | Fatal, since a promise rests on each. |
| `sched_setattr` | Silent | The same, since the doctor reports it. |
| `sched_setaffinity`, the files of control groups | Silent | The same. Without them a thread is only left to the scheduler. |

## Test

`tests/system/transfer/test_sandboxes.py` forbids each call with seccomp.
