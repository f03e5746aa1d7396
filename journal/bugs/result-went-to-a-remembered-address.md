# A result was written to memory that its tensor had lost

## Found by

A tester.

## How it showed

After a failed call and `resize_(0)`, `shrink()` wrote millions of elements into an unrelated tensor. On the CPU the rank crashed.

## Cause

Keeping a storage does not keep its memory.

## Fix

A `Place` is checked before each copy of a mirror, each return of a receive and each writing back. If it has moved or shrunk, the group fails, and `last_call_took_effect` raises. A tensor on the CPU that the network writes in place cannot be guarded so, as with Gloo: its call only raises afterwards.

## Test

`test_a_change_writes_no_result_to_memory_that_has_been_freed`, `test_a_call_fails_if_its_tensor_loses_its_memory` and `test_a_receive_fails_if_a_handler_takes_its_memory_away`.
