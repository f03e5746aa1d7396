# An abort or the last acknowledgement was lost in a short cut

## Found by

The tester of streams.

## How it showed

The peer waited for its timeout and failed with `peer_silent` (`durable/short-cut-at-the-end-fails-the-receiver`,
`streams/abort-is-lost-in-a-short-cut`, `streams/early-abort-is-never-told`).

## Cause

A sender repeated them for 1 s, and a closed end not at all.

## Fix

They are repeated until they are confirmed or the timeout passes. The flow does so for a closed sender, and the endpoint
answers for a closed receiver, for up to 60 s or until the name is opened again.

## Cost

A closed sender keeps its slot and its flow meanwhile.

## Test

`LastWords.*` and `FinishedSender.ConfirmsTheEndToAReceiverThatRestarts`.

## Tried and failed

`finish` at first still returned after 1 s, which [failed the receiver of a sender that exits](sender-left-before-its-last-words.md).
