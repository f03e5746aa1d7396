# A large digest in a forked child crashed it

## Found by

The tester of the changes to streams.

## How it showed

A child that called `Transport::extend_digest` on over 4 MiB died of SIGSEGV
(`endpoints/digest-in-a-forked-child-serves-the-parents-loop`).

## Cause

Long calls had begun to serve the network between slices, and this one did not check that the loop was its own
process's.

## Fix

A forked child digests in one piece.

## Cost

None.

## Test

`ForkedChild.ServesNoLoopWhileItDigests`, and that script.

## Tried and failed

Nothing.
