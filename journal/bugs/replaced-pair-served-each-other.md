# Two replaced ends served each other

## Found by

The tester of the core. The tester of the changes to streams found the cases of a cut and of a standby.

## How it showed

A job was frozen or cut off, and was started again elsewhere. The old ends returned, and delivered other messages beside their successors
(`durable/woken-pair-delivers-beside-its-successors`, `durable/cut-off-pair-delivers-beside-its-successors`).

## Cause

Each renewed the other's lease, and a sender whose receiver answers never resolved its name again.

## Fix

A sender that has lost its lease attaches again, and only after a new lookup has ended.

If the name lists other addresses, the flow visits them first, and a successor there fences the sender (`durable/woken-pair-ignores-the-standby-under-its-name`).
A flow has one session, so its ephemeral streams wait meanwhile.

The fault stays open if the name or address leads only to the old receiver. Failing every pair that slept together would fail every job that is merely suspended.

## Cost

After a cut of 3 s a durable stream waits for one lookup, or for a quarter of its timeout if the name server hangs. Each further address of the name adds 0.5 to 1 s.

## Test

`AbsentPair.*`, and `Lease.OpenBugTwoEnds*` for the rest.

## Tried and failed

The first fix counted only freezes, and failed a stream whose name had been withdrawn.

The first visits made full Offers. The tester of that change showed that a waiting standby then failed a healthy stream, and that a new stream kept the flow there for good
(`durable/waiting-standby-fails-a-healthy-stream`, `durable/stream-opened-during-a-visit-strands-the-others`). A visit now only asks.
They also waited at each address of the receiver itself, and that counted as its silence (`durable/visits-to-a-hosts-own-addresses-outlast-the-timeout`).
