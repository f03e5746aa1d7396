# Entries that were copied between two stores joined two jobs

## Found by

A review of the threat model.

## How it showed

Two jobs of one user ran at once. A program without the key copied the first job's meeting to the second's store, and a rank's card back. Rank 0 of one job then summed with rank 1 of the other.

## Cause

The launch's key came from the user's key and a nonce, and the nonce came through the store. No entry was authenticated.

## Fix

| What a rank knows without the store | Verdict |
| --- | --- |
| torchrun's run id | It is "none" by default, and differs between launches that rightly make one group. |
| Slurm's job id | It differs between sites, and the recipe already makes a key for each job. |
| `MASTER_ADDR`, as part of the key | The guide has each site give another address. |
| **The store's port and address, compared under the key** | Chosen. |

Every entry after the first carries a MAC over its meeting, round and rank. Ranks refuse each other if their stores' ports differ. A rank's address for the store must be one of the store's host, or that host's rank must answer there.
A subgroup keeps its job's nonce, whatever the store says.

A tester found two healthy jobs that this first refused. A first host that only dials out is now known by the address that its dials show, and only addresses of the store's family count as its public ones
(`torch/first-host-that-only-dials-out-is-refused`, `test_only_its_own_family_*`).

## Cost

A store that is forwarded to another port is refused, and so is one behind a private proxy that passes no UDP, if its own host's rank does not use that proxy. Both errors give the cure.

## What is left, and why

A cloud's host 0 has only a private address. Rank 1 has reached its store at some public address, at which nothing answers UDP, and reaches host 0 at the private one.
Either that address is host 0's, and only the store's port is open there, or it is another job's store. Both ranks see the same addresses, entries and packets in both cases, and the first is plain use.
Likewise, two addresses of a store whose host has no rank may be two stores. A coordinator's handles and NCCL's ids rightly join processes of separate launches, which share nothing but the key. A key for each job cures all of these.

## Test

tests/system/torch/test_two_jobs.py. Its case with a public address is the expected failure.
