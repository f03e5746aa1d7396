# A call that was refused in a callback took effect

## Found by

The tester of the core.

## How it showed

In a callback, `commit` and `finish` threw `invalid_argument`, yet the message was committed and the stream was ended.

The tester of the clients later found the same in C's blocking collectives, sends and receives. A sum that was refused in a log handler had started, and the
peer's next sum paired with it (`bindings/c-refused-collective-goes-on`).

## Cause

They made their change first, and found out only then that they could not wait.

## Fix

They refuse before the change, unless they would not have to wait.

## Cost

None.

## Test

`Callbacks.ACallThatIsRefusedChangesNothing` and `CCollectives.ACallThatIsRefusedInALogHandlerStartsNothing`.

## Tried and failed

Nothing.
