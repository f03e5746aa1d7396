# Handlers are held for unfinished collectives

The guide promises that a signal handler may save a checkpoint. One that ran between the waits for two asynchronous sums saved the second half summed.
[Hiding the writes](bugs/handler-sees-half-a-sum.md) had failed before, so the handler has to wait. Only the last of these was built.

| Design | Verdict |
| --- | --- |
| Replace the handlers at each asynchronous call, and restore them afterwards | It needs the GIL and system calls for every call, and `getsignal` would show the replacement. |
| Hold a handler until no collective is unfinished | A pipelined program always has one, and starves it. The handler's own collectives would also move among the program's, on some ranks only. |
| Wait for the collectives inside the handler | It deadlocks if a peer joins them only after a message that this rank has yet to send. |
| Wait for a second, then let the program go on, but not past its next collective | Chosen. The order of collectives stays Gloo's, and nothing starves. |

Each handler is wrapped once, through the module `signal`, which hides the wrapper. So a call pays one test of a thread's variable.

A held handler needs the main thread to be woken, since that may be asleep on a lock. Sending the same signal again would repeat it for
`faulthandler` and for asyncio's descriptor, and a pending call does not end `time.sleep`. So the backend takes a real-time signal of its own.

## What cannot be had

Two programs look alike to the backend. Both have a sum that waits for a late rank, and a signal. In one the handler saves the tensor, and must not run.
In the other it sets the flag for which the program is polling, and must. A handler therefore runs after 5 s of the program's own time in which no data has moved,
with a warning. If the late rank comes just then, the tensor changes under it. A posted `irecv` is the same case from the start.

Only stopping the operation for the length of the handler would close that. Release 0.3 did, and [it hung or spoiled other programs](handlers-and-pairing.md).
