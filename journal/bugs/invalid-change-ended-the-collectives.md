# A change with invalid arguments ended the job's collectives

## Found by

A tester of the fixes, as a lead.

## How it showed

A PyTorch rank had a receive posted with a callback, and called `elastic.grow(-1)`. That raised `ValueError`, as it should. But it did so only once the rank had served its last requests, and
every later collective then failed with "another rank shrinks or grows the group".

## Cause

A rank that listens first ends its collectives in all groups, and only then asks for the change, which checked the arguments.

## Fix

`Group::check_change` checks them alone, and the backend calls it first. The other interfaces do nothing before they ask.

## Cost

One more function in the C++ interface.

## Test

`test_an_invalid_change_ends_no_collectives_beside_a_listener`.
