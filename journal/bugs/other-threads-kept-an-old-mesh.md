# Other threads kept the meshes and compiled code of an earlier generation

## Found by

The tester of the clients.

## How it showed

After a replacement, a worker thread took the shard of its old rank, with no error (`torch/other-thread-keeps-the-old-mesh-after-a-change`). Another got compiled code that named the old group (`torch/other-thread-compiles-the-old-group-after-a-change`).

## Cause

PyTorch keeps DTensor's native cache, and the compiler's settings, for each thread. A change reached only those of its caller.

## Fix

From the first change on, DTensor's specs are unequal if their meshes were made in different generations, so no cache returns an old one. The compiler's tag is set as its default for all threads.

## Cost

Each comparison of two specs makes one more Python call after a change. A sum of an old tensor and a new one has the mesh of the first, where a cache could give it the new one by chance.

## Test

`test_the_caches_of_other_threads_keep_no_earlier_generation`.

## Tried and failed

The first version read the generation from the compiler's stand-in for a mesh, and so failed every compiled tensor-parallel model. The tester of the fixes found that (`test_a_tensor_parallel_model_compiles_after_a_change`).

Changing only the meshes' hashes was dropped on paper, since the native cache compares keys without their hashes.
