# A handler's kernels held up its rank, or overwrote a message

## Found by

Two testers.

## How it showed

With a stream that hung, a handler's `sys.exit()` never arrived. The first fix lost one strided message in four.

## Cause

The host waited without limit for the handler's stream before a receive went on. The first fix made the copies from the host wait in its place, but not the copy from the staging tensor.

## Fix

The call does not end before that stream has come so far, and gives up at the timeout.

## Test

`torch/handler-never-returns-behind-a-hung-stream` and `torch/handlers-kernels-overwrite-a-strided-message`.
