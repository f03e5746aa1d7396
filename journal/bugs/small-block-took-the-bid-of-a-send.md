# A collective's small block took the bid of a send beside it

## Found by

The tester of the core.

## How it showed

A rank sent 2 MB to a peer, and then began a reduce-scatter whose block for that peer was one number. The send took 35 times its equal-share time, and 69 times in 0.4.
Beside an all-to-all with ordinary uneven blocks it took 5 times. On a path with jitter, such a send failed its group at the timeout.

## Cause

A flow bid by the split of whichever stream had last queued data, and kept that after the stream had drained.

## Fix

A flow bids by the greatest split among its streams that have data. A stream that its receiver holds back displaces none that can send.

## Cost

A collective's flow has a whole bid for as long as a send to the same peer lasts.

## Test

`Splits.*`, `sharing/tiny-block-stops-a-send-beside-it` and `sharing/all-to-all-takes-the-bid-of-a-send-beside-it`.

## Still open

A call's flows keep their parts of the bid after its other flows have ended. So a scatter whose only busy link carries one flow of seven takes twice its equal-share time, as in 0.4.
Nothing was built for that. Dividing the bid anew would also raise that of every all-to-all, whose flows within a rack end first and which is tuned for fixed parts.
