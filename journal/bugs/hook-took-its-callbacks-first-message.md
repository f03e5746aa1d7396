# A DDP hook took a callback's message before the race raised

## Found by

Random programs.

## How it showed

In the first step in which both used a tag, each could get the other's message. `backward()` raised only afterwards.

## Cause

Until its second call, such a rank makes the calls of a right program whose hook receives what a callback sends.

## Fix

A callback's message says so. If a channel is new, a wait that has taken a message from the other side returns only once this rank's other side has finished, and raises if that has shown the race. Refusing all such messages would close the window, but fail that right program. A side that takes over 5 s may be waiting for this one, so the message is then given, and that model never waits again. Futures, polling and Gloo's messages are not covered.

## Test

`test_a_race_from_the_first_call_raises_before_any_wrong_message`, and the expected failure after it.
