# A second NCCL communicator renumbered the first one's devices

## Found by

The tester of connectors.

## How it showed

An interface lost its link, and a second communicator started. The first one's device 0 became another interface, and its
healthy device 1 no longer existed (`nccl/nccl-device-list-changes`).

## Cause

`init` read the interfaces and the settings again whenever no connection was open, but NCCL connects only at first use.
The key file was read again in the same way.

## Fix

They are kept while any communicator is alive. Version 8 does not say when one ends, so there they are kept until the
program changes the variables.

## Cost

None.

## Test

`Communicators.ANewOneLeavesTheDevicesOfTheOthersAlone`.

## Tried and failed

Nothing.
