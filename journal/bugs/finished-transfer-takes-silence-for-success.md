# A finished `send` or `recv` took silence for success

## Found by

The testers of known bugs and of the operator's tools.

## How it showed

In `transfer/finished-send-succeeds-*` and `finished-send-outruns-a-slow-disk`, `send` printed the whole size and exited 0 while the output
was empty. In `finished-recv-succeeds-before-a-new-version-comes` and `upgraded-recv-succeeds-for-a-name-never-sent`, `recv` exited 0 with
an old file. In `long-batch-cannot-be-run-again`, the waiting loop timed out while the other caught up.

## Cause

A finished end exited 0 after 3 s without its peer, or as soon as it heard another transfer.

## Fix

That rule and the list of receivers are gone, so such an end fails at its timeout. [A running end answers for its folder's finished
transfers](../answering-for-finished-transfers.md), and does not time out meanwhile.

## Cost

An end that is killed just as its peer exits cannot finish alone. Nor can the finished transfers of a script that has an address or a state
folder for each file. Both ends must then be run again.

## Test

`test_closing.py` and `test_loops.py` in `tests/system/transfer`. The first cuts the link at each packet, and compares each success with
the files.

## Tried and failed

Waits of 1 s, 3 s and the whole timeout, in three releases. Each only moved the fault.
