# A device's copies stood behind another user's kernel

## Found by

A tester, and a reading of Gloo's source.

## How it showed

A sum on a healthy stream neither ended nor timed out. A small call also waited for all the copies of a large one in another group.

## Cause

PyTorch's pool hands the copier's streams out again, and a call waited for its copies without limit. The oldest call took all the room.

## Fix

PyTorch cannot make a stream outside its pools for every kind of device. So the copier takes a priority that nobody else does, and changes a stream that is busy. A call gives up on copies that hang, and orders its caller's stream and the allocator after them. A call without a copy in flight gets extra room.

## Test

`test_a_call_avoids_the_streams_of_the_pool_that_hang`, `test_a_call_gives_up_on_a_copy_that_hangs*` and `torch/small-call-waits-for-another-groups-copies`.
