# A death went unseen if no living rank had a witness of it

## Found by

The testers of the groups' fixes and of the clients.

## How it showed

A receive waited for `silence` after its source was killed together with its neighbours. So did the join of a second group, after
a rank was killed before it made that group.

## Cause

Only neighbours had witnesses of each other, and only once they had met in that group.

## Fix

The join gathers every rank's card. A `Lookout` keeps a witness of each peer of a send or receive and, in a group of up to 64, of
every rank on another host. A rank whose witness ends becomes a neighbour, and is judged as one. With `all_listening`, a join also
uses the witnesses of the endpoint's earlier groups. Without a witness, the nearest rank across a gap must answer within twice the
silence, even if another process answers at its address.

## Cost

A join takes log2(n) more one-way trips, and 24 bytes for each rank. A rank holds up to 63 more descriptors, and one for each peer of
its messages, within a quarter of its limit. In a group of over 64, a rank that ends with all its neighbours still shows only at
`silence` to a rank that first calls on it afterwards. So does a rank that dies before any group has witnessed it.

## Test

`DeathsWithAllNeighbours.*` and `DeathsBeforeAJoin.*` in tests/sim/groups, and
tests/reproducers/groups/remote-death-beside-dead-neighbours-goes-unseen.sh.

## Tried and failed

Taking a refused connection for a death was dropped on paper. A firewall before a paused rank refuses in the same way.
