# A host with an older wheel raised a `TypeError`

## Found by

A tester in the middle of an upgrade.

## How it showed

The new ranks failed to unpack the old one's address, and named no release or host.

## Cause

The first card in the store carried no version.

## Fix

It has a format, and a rank without that is named with its host. The field `proof` has another name, which makes releases up to 0.6 print their own message about releases.

## Test

`torch/host-with-the-old-wheel-raises-a-type-error`.
