# A site with public interfaces could not join

## Found by

A tester who followed the guide on hosts with two interfaces.

## How it showed

The store's neighbour listened only on its private address, which the far host could not reach.

## Cause

Each rank took the interface that leads to the store.

## Fix

If some rank has reached the store at a public address, a rank on a private one takes its route to that rank, if it has a public address there. The store's host prefers its public address likewise.
Such a site's own traffic then uses its public interfaces too, unless the job names interfaces.

## Test

`torch/site-with-public-interfaces-cannot-join`.
