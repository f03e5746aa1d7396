# PyTorch ranks listened on an address that only their own host could use

## Found by

The tester of the fixes to interfaces.

## How it showed

`torch/torch-listens-on-a-nics-link-scoped-address`: a job that named its NIC could not start.

## Cause

The backend took the NIC's first address from `getifaddrs`, and Linux lists those of the narrowest scope first.

## Fix

The address that `Address::of_interface` chooses comes first. Loopback keeps 127.0.0.1.

## Cost

None. The NIC's other addresses keep the kernel's order.

## Test

That script, and a layout of `test_ranks_agree_on_addresses`.

## Tried and failed

Nothing.
