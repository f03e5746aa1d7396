# A pause during the search for public addresses failed the join

## Found by

A tester of joins across NAT.

## How it showed

A pause or cut of 5 s failed every rank, although the silence was 15 s.

## Cause

No answer within 3.5 s was taken to mean that the private address works.

## Fix

Hosts that have not found the store's host try again, for the silence. It also searches for them, and an answer shows that it is hidden and can dial out. If neither finds the other, the error names both.
A job whose first host can only dial out takes 3.5 s longer to join.

## Test

`torch/pause-during-the-search-for-public-addresses-fails-the-join`, also with `FAULT=cut`.
