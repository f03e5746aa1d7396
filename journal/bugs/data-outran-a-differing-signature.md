# Data outran a signature that differed

## Found by

The tester of collectives.

## How it showed

Two ranks broadcast 1 MB under different labels while their signatures were lost. The group failed, but the receiver's buffer held all of the other call's data.

## Cause

The runner took no message before the signatures agreed, but it had posted the caller's buffers, and the transport writes into those.

## Fix

Until the signatures agree, it posts only scratch buffers.

## Cost

A chunk that arrives before the last signature is copied once more.

## Test

`Labels.ThatDifferTakeNoDataThoughItOutrunsTheSignature`, and `groups/differing-labels-take-each-others-data`.

## Tried and failed

Nothing.
