# A stream that was dialled anew could lose its posted buffers

## Found by

The checker of the groups' fixes, by reading the code. No release had it.

## How it showed

It was not reproduced. A large collective could have succeeded with an output unwritten, if a member's name had two addresses.

## Cause

A receiver that is opened again must be given its buffers again. Those that were posted after it had left the opening state, or had
failed, were not remembered.

## Fix

They are remembered until the first message has been received. After that, a receiver is never opened again.
A collective also checks that each chunk lies in the buffer that it posted, so any such slip fails the call.

## Cost

None.

## Test

`MemberNames.LoseNoBlockIfAStreamIsDialledAnew` in tests/sim/groups/members_test.cpp. It fails if the buffers are not posted again, but
passes on the code before this fix.

## Tried and failed

No cut in the simulator left a receiver flowing while its sender was still opening.
