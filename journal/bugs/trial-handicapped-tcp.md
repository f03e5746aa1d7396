# The trial handicapped TCP

## Found by

A tester of the operator's tools.

## How it showed

With two NICs on one subnet, Taketurns "won by 63%", where one NIC gave 10%. With a list of NICs it won by 47%, and on a bond by 14% for a true 4%.

## Cause

TCP's sockets were bound to an address, which chooses no NIC. Taketurns used every listed NIC, and TCP one. The search for connections stopped at the first step without a gain, and each step was one draw of the switches' hash.
TCP also lacked the DSCP of Taketurns' data. A second tester found that stated sites, or a host that was listed twice, gave only Taketurns a shorter plan: it "won" by 43% and 34% with one job.

## Fix

TCP is tied to the NIC wherever Taketurns' packets name it, and gets its DSCP. Both contenders use one NIC of a list. The counts 1, 4 and 16 are each tried on up to three sets of new connections, and one is kept if it is within 5% of the best mean, or else the most that are. If that is more than one, the jobs also play once on each, since many connections can be a handicap too.
Sites are ignored, and a host may take part only once. Spreading TCP over the NICs was not built, since equal parts would handicap it on unequal NICs.

## Cost

The trial does not show what several NICs add, and says so. Measuring the path takes a few seconds longer. Without `arp_ignore`, a tied socket can miss its packets, so both contenders then play on the routes' NIC, and the report says so. The first fix failed there, which a second tester found.

## Test

`test_both_contenders_play_on_the_same_one_of_two_nics`, `test_tcp_gets_the_class_of_taketurns_data`, `trial/trial-plays-tcp-on-another-nic` and `trial/trial-leaves-tcp-one-of-two-links`.
