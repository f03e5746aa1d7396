# The status thread aborted a process at its memory limit

## Found by

The tester of the operator's tools. The new test found the second cause.

## How it showed

`status/status-files-abort-a-process-without-memory`: 22 of 40 idle processes died of SIGABRT.

## Cause

Two libraries allocate where they may not throw. A tree of nlohmann's values does so as it is destroyed, and libstdc++'s
`directory_iterator`, which swept old files, as it advances.

## Fix

The JSON is written as text, and the folder is read with `readdir`. The threads for the network, callbacks, names, lanes, the disk and the
failure detector were read for the same mistake, and use neither.
PyTorch's threads for the log and for futures let a failed allocation, or a failed start of a thread, escape. They now carry on.

## Cost

None. The keys of a file are no longer sorted.

## Test

`tests/system/status_memory` fails each allocation of a write and a sweep in turn, and runs a sharded job with a status folder while
allocations fail.

## Tried and failed

Replacing only the tree. The test then aborted in the sweep, which a process makes after 10 s, when the script has already ended.
