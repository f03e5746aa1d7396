# The backend's threads spoiled the capture of a CUDA graph

## Found by

A reading of CUDA's rules.

## How it showed

It has not been seen on a GPU. A query of an event on any thread fails during a capture, and spoils it.

## Cause

The backend's threads poll events.

## Fix

They take CUDA's relaxed mode, by a function of the driver. A call on a stream that captures is refused, where PyTorch can tell.

## Test

`test_a_graph_can_be_captured_while_a_call_runs`. The tests' device has the driver's name and that function.
