# `status` blamed healthy NICs

## Found by

A tester of the operator's tools.

## How it showed

It reported `slow_nic` for a job beside a transfer, and for every host of a job at two sites. A lone ring across two racks got it too.

## Cause

Any path that was slower than the job's others counted, unless a rival was certain. A transfer's spans were too coarse to make it certain, and the files held no site.

## Fix

Paths are compared only within a site, as stated or as the round trip shows. Nothing is blamed for its measured rate while another job may share the link, while the flow competes with TCP, or if the path is fast at times.
One slow hop of a ring looks the same for a NIC and for a link between racks. So it counts only if the acks of the host's fast path wait in the same queue: 1.7 to 2.3 ms on slow hosts, against 0.08 ms beside a slow trunk. That also tells which end it is.
A second tester found two more cases. Hosts whose sending meets one queue are behind a trunk, and a NIC that carries over 1.35 times the job's payload has other users. Neither is blamed.
A transfer meets a job if it is slower in the spans that hold the job's bursts.

## Cost

A host that is slow in only one direction goes unnamed if its acks have a class of their own, or if its files come from an earlier release. So does a host that is alone at its site.

## Test

`Nics.*`, `Meetings.ATransferMeets*`, `Meetings.NoNicIsBlamed*` and `status/status-blames-*nic*`.
