# A queue was taken for a detour, and then hid a longer route

## Found by

CI, after [changes to the guard](new-guard-misses-more-in-two-cases.md).

## How it showed

A job whose route had grown by 0.8 ms beside a busy neighbour was late for seconds. It lives on claims there, and some of its samples
showed an empty queue that ended them.

## Cause

Three probes of one port can meet the same high queue by chance, which makes it the port's detour. That used to heal, since the detour
falls to the port's least delay, which is zero after a drain. But when all ports share a delay that never goes, that delay stayed as one
port's detour. The port then looked 0.8 ms quicker than the others on the same path.

## Fix

A detour is the port's least delay less that of the ports without one, both since it was measured. On one path the two meet.

On 160 seeds that were not used before, none of 28,482 bursts is late, against 494. Random cases with other delays and up to three neighbours
gain nothing: 25 of 3,898 against 34 in one set, and 129 of 8,076 against 114 in another, which includes later changes to the guard. The flow
still does not find the longer route beside a neighbour, so that is **still open**.

## Cost

A true detour is too low by the shorter path's queue until that has emptied once. Rings on 14 random fabrics with one longer spine run
at 1.082, against 1.081.

## Test

`Sampled.*/route_change_beside_a_neighbour_starves`, which allows 0.2% on 40 seeds. That implies its earlier limit of 3% on the first five.

## Tried and failed

Nothing.
