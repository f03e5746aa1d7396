# The trial's hosts did not meet where a job's ranks do

## Found by

A tester of the operator's tools.

## How it showed

Healthy hosts blamed the key or a firewall: with a stated public address, a name that resolved late or had two addresses, only IPv6 between them, a restart during the wait, an early start, 130 hosts or more, or tasks that Slurm had not sorted.

## Cause

The trial resolved each name once and listened on its first address. It grew its group once, and took a task's number for a place in Slurm's list.

## Fix

A host listens on all its addresses unless it is listed by number, and finds the first with the library's `locate`. Its wait then begins anew. The group grows until it is whole or the time is up. Cards hold numeric addresses, and a stated
public one beside the private one. `SLURM_NODEID` gives the place, and the task's number the order of the ring.

## Cost

Hosts of different releases cannot play together. TCP still needs every host to take connections, so a site behind NAT that lets nothing in cannot take part.

## Test

The scripts in `trial`, `test_slurms_tasks_give_the_order_*` and `test_hosts_with_public_addresses_*`.
