# A fork could race with the set-up of the fork handlers

## Found by

The thread sanitizer, in one run of `ForkedChild.DoesNotKeepThePortOfAnEndpointThatIsOpening`.

## How it showed

A data race between a fork and the first endpoint's opening on another thread.

## Cause

The handlers that close private descriptors in a child were registered at their first use. So were the one that tells a
child from its parent, and three copies of one that gives a child fresh state in the Python and PyTorch bindings. A fork
that has begun skips a handler that is registered meanwhile, so that child could have used its parent's endpoint.

## Fix

They are registered when the library is loaded. One of them counts forks, and `HomeProcess` and `per_process` both rest on
that count.

## Cost

None.

## Test

`FirstUseDeathTest` makes the first use in the midst of a fork. The descriptors have only the test that first showed the
race, which it did once in 65 runs.

## Tried and failed

Nothing.
