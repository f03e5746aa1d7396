# A fork could race with the set-up of the fork handlers

## Found by

The thread sanitizer, in one run of `ForkedChild.DoesNotKeepThePortOfAnEndpointThatIsOpening`.

## How it showed

A data race between a fork and the first endpoint's opening on another thread.

## Cause

The handlers that close private descriptors in a child were registered at their first use.

## Fix

They are registered when the library is loaded.

## Cost

None.

## Test

The same test. It showed the race once, and not in 64 further runs without the fix, so no test forces it.

## Tried and failed

Nothing.
