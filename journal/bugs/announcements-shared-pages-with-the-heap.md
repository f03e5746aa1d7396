# The two-class plugin crashed forked workers

## Found by

The tester of the NCCL plugins.

## How it showed

Over an inner plugin that keeps registered pages from children, as verbs do, forked workers died of a segmentation fault.

## Cause

A connection registered its announcements where they lay, on the heap. A child lacked those pages, and so the allocator's records.

## Fix

The announcements have a mapping of their own. The plugins register nothing else.

## Cost

One mapping for each connection.

## Test

`ClassTable.RegistersOnlyMappingsOfItsOwn`, and `nccl/two-classes-crash-forked-workers`.

## Tried and failed

Nothing.
