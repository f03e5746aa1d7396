# A flattened mesh kept its old group

## Found by

A tester with PyTorch 2.7.

## How it showed

After a change, a new mesh flattened to the old mesh, whose group was gone.

## Cause

That version caches flattened meshes under their root, which the new one equals.

## Fix

A change clears that cache. It belongs to the calling thread, so a mesh that another thread has flattened stays.

## Test

`test_a_new_mesh_flattens_to_a_new_group` and `torch/flattened-mesh-keeps-its-old-group`.
