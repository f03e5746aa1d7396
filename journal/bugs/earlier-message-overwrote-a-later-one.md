# An earlier message overwrote a later one

## Found by

The backend's tests, when they were run on the device.

## How it showed

After two `irecv` calls into one tensor on a device, or into one strided tensor on the CPU, the first message could stay.

## Cause

Each was copied to the tensor by itself, in the order of the events or of the waits.

## Fix

Such a receive is copied only after the earlier ones into its memory that have ended.

## Test

`test_the_later_of_two_messages_into_one_tensor_stays`.
