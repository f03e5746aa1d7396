# A callback's calls met the wrong ones

## Found by

A review of the known limits.

## How it showed

- A collective that a C++ callback handed to another thread had no place, and could be summed with another call.
- A callback's send or receive could be swapped with its caller's, if they shared a tag.
- A group that a callback opened under the default name could meet one that another rank opened outside it.

None gave an error.

## Cause

A callback runs at another moment on each rank, and its place ordered only the collectives of its own thread.

## Fix

- A collective says how many other threads have made one since its own did. If it has waited for a callback on either of two ranks, they must agree in that, or the group fails before any data is taken. `callbacks_keep_their_calls` turns that off.
- A callback's message fails the group if a later call of its caller's, with that peer, tag and direction, has overtaken it.
- A callback must name a group that it opens, or state a generation.

Other cures were tried or worked out:

| Cure | Why not |
| --- | --- |
| Fail any collective from a third thread while a callback runs. | It was built. It missed a callback that returns at once, and failed right programs by chance, such as those of `NamedGroups.RandomProgramsGetRightSums`. |
| A callback's message says so, and meets only a callback's call. | It was built. It refuses right programs that use tags of their own, as that test does. |
| Refuse such a pair only while the caller has a callback pending. | Ranks attach the same callbacks, so that is the usual case, and it would fail by chance. |
| Hold the caller's message until the callback has run. | The callback's operation may need that message. |

## What is left

- The overtaking message can be received before the callback runs and fails the group. Until then, the history is that of a right program whose callback sends nothing.
- A callback with no place is one more of the program's threads, and so is a thread that it hands a call to, if the caller too calls only after the callback has returned. Nothing tells that from two threads which are meant to call in that order.
- Two threads that both make their first collective in the group look alike too.

## Cost

A program whose ranks change threads at different calls must attach its callbacks with `notify`, or set the option.

## Test

`NamedGroups.ACollectiveThatACallbackHandsOnNeverMeetsAnother`, `ACallbacksMessageThatItsCallerHasOvertakenFailsTheGroup` and `AGroupThatACallbackOpensNeedsAName`. `ACallersMessageNeverTakesThePlaceOfItsCallbacks` is an expected failure.
