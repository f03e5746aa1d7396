# A crippled path left a flow crawling after its repair

## Found by

The last tester of the record saw streams make no commit for 8 s. The fixer of streams found the cause.

## How it showed

After heavy loss, or a black hole for large packets, a flow on a healed path sent at 28 Kbit/s. Its streams showed `flowing`, with no commit for up to 45 s.

## Cause

The little that came through was taken for a policer's rate. The limit grows by 15% for each 16 packets, which at that rate take 7 s, and a flow with a backlog never pauses, so the limit did not expire.

## Fix

After 0.5 s of sending without loss, a limit below 160 packets a second doubles every 150 ms, up to that rate. In the test's 150 simulated histories of faults, the slowest burst after the repair takes 2.1 s. In 400 it took 7.0 s before.

## Cost

Behind a real policer of 1 Mbit/s, on a busy machine, a file went out 3.0 times in the median of 33 runs, over 4 times in five, and once 13 times. Before, the median of 28 was 2.6 and the worst 4.0.

## Test

`CrippledPath.CarriesItsRateSoonAfterTheRepair` and `Policed.SeldomFloodsAVerySlowPolicer`.

## Tried and failed

Steady heavy loss alone did not show it in the testbed. It takes several faults in a row, and a flow with little to send.

Ending the limit after 0.5 s flooded real policers again and again, as the tester of that change showed (`sharing/slow-policer-is-flooded-again-and-again.py`). Waiting longer after each such flood still let some transfers
[starve themselves](probes-used-up-a-slow-policer.md).
