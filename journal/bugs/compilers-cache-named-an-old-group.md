# The compiler's cache on disk named an earlier generation's group

## Found by

The tester of the clients.

## How it showed

After a job had shrunk and grown, every rank raised in compiled code (`torch/compiled-dtensor-keeps-the-old-group-after-a-change`).

## Cause

Meshes of one shape are equal in that cache's key.

## Fix

The key's tag has the new generation's name.

## Cost

Nothing that was compiled before a change is reused after it.

## Test

`test_no_code_from_the_compilers_cache_names_an_earlier_generation`.

## Tried and failed

Nothing.
