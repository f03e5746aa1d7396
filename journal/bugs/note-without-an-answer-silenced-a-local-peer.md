# A note without an answer made a peer on the same host look silent

## Found by

The tester of the operator's tools: `status/status-blames-the-network-for-a-late-group`.

## How it showed

A rank that was late for a new group "cannot be reached over the network", on loopback. It showed in some runs only.

## Cause

The ranks that join ask the late one by a note, which has no answer until it has the group. Over UDP an ack still comes. Shared memory has no acks, and idle streams send nothing, so the session stayed unanswered for good.
The files showed `is_silent` for the one rank that asks, and only if its session had gone through shared memory.

## Fix

A responder in shared memory answers every note, with an empty record if it has nothing to say.

## Cost

One more record for each note without an answer. Data and the frames of streams are unchanged.

## Test

`test_a_rank_on_the_same_host_that_is_late*` in tests/system/hosts/test_status.py.
