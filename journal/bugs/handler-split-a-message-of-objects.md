# A signal handler ran in the middle of a message of objects

## Found by

The tester of the clients.

## How it showed

A handler's own `recv` took the pickle of the `recv_object_list` that it had interrupted, with no error (`torch/handler-splits-a-message-of-objects`).

## Cause

That call is two messages, and handlers were held only in the collectives on objects.

## Fix

They are held in `send_object_list` and `recv_object_list` too.

## Cost

None.

## Test

`test_a_handler_runs_after_both_halves_of_a_message_of_objects`.

## Tried and failed

Nothing.
