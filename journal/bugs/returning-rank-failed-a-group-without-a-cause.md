# A rank that came back failed its group with no cause

## Found by

A search for slow changes after cuts that end near `silence`, on real processes.

## How it showed

A host was cut off for the default `silence` of 60 s, and then came back. Some ranks failed with `aborted`, "rank 3 lost rank 4: ... the stream is no longer needed", and an empty `failed_ranks`.
That blames a healthy rank in its text, and hides the loss from a program that asks whether one was out of reach. It showed on 8 ranks in 72 such jobs.

## Cause

TCP connections time out in so long a cut, so the rank counted as dead. The others closed their streams with it. Their group had not failed yet, so they gave no reason.
The rank heard of that before it heard of its own death, and passed its error on to all.

## Fix

Streams with a rank that counts as dead are closed with that death as their reason.

## Cost

A group keeps about 300 bytes more for each dead rank.

## Test

`Shrink.ARankThatComesBackAtTheSilenceIsToldOfItsOwnLoss`.

## The slow change

That was not found. 576 real jobs had cuts in one direction or both that ended within 1.5 s of a `silence` of 4, 6, 10 or 60 s, and several thousand simulated ones did. None lost a rank of a healthy host.
The slowest real jobs went on 3.4 s after the repair, of which a second was their own computing. Their cuts were of one direction and lasted 60 s, and their changes took about 2 s, for the probes and the wait for other ranks that come back.
