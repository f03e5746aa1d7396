# The backend polled the program's own connection to the store

## Found by

The tester who did a user's work.

## How it showed

A forked loader that used the store got wrong numbers, or hung (`torch/loader-that-uses-the-store-gets-garbled-answers`).

## Cause

The thread that watches for a second claimant of a rank shared its socket with the child, and each read the other's replies.

## Fix

That thread has a connection of its own to a `TCPStore`. It never uses a `FileStore` or `HashStore` during a fork, and does not use a store
of the program's own class at all.

## Cost

Two more connections to the store. With a store of the program's own class, a late second claimant times out, and no longer aborts the job
that has formed.

## Test

`test_a_forked_child_has_the_programs_store_to_itself` in tests/system/torch/test_joining.py.

## Tried and failed

Nothing.
