# A paused rank behind a firewall is lost in a gap

## Found by

The tester of the ranks' changes.

## How it showed

68 of 70 ranks were killed. One that was left sat behind a stateful firewall with no TCP, and was paused for 4 s. The other called it dead,
though `silence` was 12 s (`groups/paused-rank-behind-a-firewall-is-lost-in-a-gap`).

## Cause

The other rank counts its silence from a notice that nobody is left to carry. The paused rank dials out only once its own neighbours
have been silent for `silence`, and its pause does not count toward that.

## Fix

A rank whose next rank on one side is silent, and has no witness, invites the ranks on that side up to the nearest neighbour that answers.
Those are the ranks that it would dial at the silence. An invitation opens its firewall to a rank that is searching for it, and that
rank's notices of the deaths then arrive.

## Cost

While that lasts, up to 64 packets every 250 ms. A single silent rank causes none, since the rank beyond it is a neighbour.

## Test

`Firewalls.APausedRankWithoutTcpIsFoundAcrossAGap`, with pauses of up to 10 s at a silence of 12 s, and
`Firewalls.ASilentRankDrawsNoPacketsToRanksBeyondOneThatAnswers`.

## Tried and failed

Dropped on paper: adopting those ranks as neighbours. After a wide cut, every rank would keep streams and heartbeats with every other.
