# The two-class plugin hid its inner plugin's failures to close

## Found by

The tester of the NCCL plugins, by reading the code.

## How it showed

Deregistering, closing and finalizing always succeeded. NCCL would then free memory that a NIC might still have registered.

## Cause

Destructors made those calls, and dropped their results.

## Fix

They note a failure, which the call then returns. Everything is still released.

## Cost

None.

## Test

`ClassAgreement.AnInnerFailureToCloseReachesTheCaller`.

## Tried and failed

Nothing.
