# `accept` waited for ever for a sender that had given up

## Found by

The tester of the NCCL plugins.

## How it showed

With UDP blocked, only `connect` failed (`nccl/receiver-never-learns-that-connecting-failed`).

## Cause

A listener has no peer until the introduction comes, and a sender that gave up told nobody.

## Fix

A sender that closes before it was established writes the stream's name on its witness's connection, as a warning. The listener of that name fails.

## Cost

None.

## Test

`Connecting.AcceptFailsOnceItsSenderHasGivenUpAndNoOtherDoes`.

## Tried and failed

A timeout would fail ranks that are only late. A sender with another key still tells nobody. It cannot trust the handle's address, and a listener that believed
it could be failed by anyone who has read the handle.
