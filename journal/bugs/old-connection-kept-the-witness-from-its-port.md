# After a cut, the witness's TCP came back late

## Found by

The tester of groups. No release had it.

## How it showed

A job whose range was one port ended during a cut, and was started again after the repair. A kill in the new job showed only at
`silence`. A death during a cut also showed late, by up to as long again as the cut had lasted.

## Cause

The kernel doubles the time between its attempts to close a connection, and between those to open one. Until the old connection had
closed, it held the only pair of ports. A dial that found no source port was made again only after 5 s.

## Fix

The witness's sockets retransmit at least once a second, and give up after 40 s. A dial that finds no source port waits for one.

## Cost

Where TCP is dropped, a rank sends about one segment a second to each peer that it dials. Linux before 6.15 cannot limit the backoff,
so there the ports can stay taken for as long again as the cut lasted, until 40 s after the old job's end.

## Test

`Witness.DialsOnceAnOldConnectionHasLetGoOfItsOnlyPort` and `SeesAnEndSoonAfterACutIsMended` in tests/unit/runtime/witness_test.cpp, and
tests/reproducers/groups/restart-on-one-port-leaves-a-death-unseen.sh.

## Tried and failed

Two ways were dropped on paper. Dialling from another port leaves the range. Giving a connection up after a second or two frees its
ports on any kernel, but loses every death during a short cut.
