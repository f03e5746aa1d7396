# A stream that was dialled anew lost its posted buffers

## Found by

The checker of the groups' fixes. No release had it.

## How it showed

With a member's name that had two addresses, a scatter during a cut succeeded and left one rank's output unwritten.

## Cause

A receiver that is opened again must be given its buffers again. They were remembered only while it was opening, although a sender that
has not heard from it may still give up after that.

## Fix

They are remembered until the first message has been received. After that, a receiver is never opened again.

## Cost

None.

## Test

`MemberNames.LoseNoBlockIfAStreamIsDialledAnew` in tests/collective/members_test.cpp, and
tests/reproducers/ranks/redialled-name-loses-a-block.sh.

## Tried and failed

Nothing.
