# An older process displaced its successor

## Found by

The tester of known bugs that had no test.

## How it showed

A replaced sender took the stream back while its successor was paused (`durable/replaced-sender-returns-as-a-standby`). Another did so
because its path was slow (`durable/slow-path-lets-an-older-sender-fence-its-successor`).

## Cause

An older process that had not been frozen was guessed to be a standby. Only a frozen one had to prove its age across a round trip.

## Fix

Every newcomer proves that it is the later one, by its lock, its state or a round trip. A real standby reopens its stream.

## Cost

An end that has lost its state, and was opened before a peer whose host has rebooted, cannot prove that and must reopen. Each end now saves
its state before it is served, which adds a sync to a plain restart.

## Test

`Succession.OlderSender*` and `Succession.StandbyThatIsOlder*`.

## Tried and failed

The bare rule failed a plain power cut of both hosts in the midst of an attachment, since one end had saved the other and not the reverse.
So a state now names its last two openings, and an end remembers the last holder that it served. Several such cuts in a row can still call
for a reopening.
