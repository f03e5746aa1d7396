# A `DataLoader` stalled a job for 5 s in each epoch

## Found by

The tester of the clients. Release 0.4 did not have it.

## How it showed

A worker ended beside an unfinished sum (`torch/loader-stalls-for-five-seconds-beside-an-async-sum`).

## Cause

The loader's handler of `SIGCHLD` was held like a program's.

## Fix

It is not, unless it calls one of the program's.

## Cost

None.

## Test

`test_the_data_loaders_handler_waits_for_nothing`.

## Tried and failed

Nothing.
