# Another store at the same port misled the choice of address

## Found by

The tester who did a user's work.

## How it showed

Both ranks listened on loopback, and the join failed (`torch/second-store-picks-the-wrong-address`).

## Cause

The first connection to the store's port was taken, whatever its host.

## Fix

A connection to one of the store's own addresses comes first.

## Cost

The store's name is resolved once more.

## Test

`test_another_store_at_the_same_port_*` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
