# A root that broadcast twice and exited failed a late peer

## Found by

The tester of the NCCL plugins.

## How it showed

A rank that was 3 s late got the first broadcast, and `ncclRemoteError` for the second (`nccl/exit-loses-the-second-broadcast`).

## Cause

A send was done only once its receive was posted. NCCL's proxy starts an operation on a connection only after the last one's sends
are done, while the GPU runs 8 steps ahead and reports both as complete. So the process exited with the second never started.

The same happened without a late receiver if the first slice was still on its way at the exit. The exit handler waited for that
slice, and then let the process end before the proxy could start the next.

## Fix

A send is done once the receiving process holds it, up to 4 MiB and 1,024 slices beyond those that NCCL has taken. The sender applies that
bound, from the stream's counts of messages handed over and committed. A receipt may now come before its receive, which is then done at once.

The exit handler lifts the bound, and waits for the proxy to start its next send, for 250 ms after the last was seen done. It waits for
no more than 8 further slices, so an exit in the middle of traffic still ends.

## Cost

An exit within 250 ms of a send takes that much longer. A receiver that stays behind copies more slices. A send that is too large for a
later receive is done, and the connection's next send fails, as with sockets.

`ncclCommAbort` and `_exit()` still stop the proxy at once, so they lose what it has not started, as they do over sockets.

## Test

`LateReceiver.*` and `Exiting.DoesNotWaitForAProxyThatNeverStops`.

## Tried and failed

Nothing.
