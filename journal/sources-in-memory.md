# Sending a file that is in memory

## The problem

`send` sees a write through a mapping because a page that was written back moves the change time at its next write. A file system in memory
writes nothing back. A source on tmpfs that was changed and changed back in step with both passes arrived torn, and both ends exited 0.

## The decision

`send` holds a read lease on such a file, and refuses it if it gets none. It looks at the lease every 50 ms, which needs no signal handler. A writer waits in
`open` until then, and the transfer fails. If `send` is frozen, the kernel ends the lease by itself, and `send` finds that out before it ends the stream.

We had assumed that a granted lease proves that no writer exists. This is what Linux 7.3 did while a writable mapping existed:

| File | Read lease | `FS_IOC_FIEMAP` | So `send` |
| --- | --- | --- | --- |
| On ext4 | Refused | Works | Uses the change time |
| On tmpfs | Refused | Unsupported | Needs the lease |
| On ramfs | Unsupported | Unsupported | Refuses |
| On an overlay over ext4 | **Granted** | Works | Uses the change time |
| On an overlay over tmpfs | **Granted** | Unsupported | Refuses |
| A memfd | **Granted** | Unsupported | Refuses, unless it is sealed |

An overlay hides the type below it, so the extents stand in for that. The cost is that an overlay is refused over any file system that reports none.

## Rejected

- **A lease on every source, with no second pass.** Only a file's owner gets one, and it says nothing of writers on other hosts.
- **Dropping the second pass under a lease.** It runs at the speed of memory there, and would be one more branch.
- **Ending the lease after the last read.** A receiver that loses its output makes the sender read the file again.
