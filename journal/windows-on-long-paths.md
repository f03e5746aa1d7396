# Windows on long paths

## The problem

A flow could have no more in flight than its receiver's socket holds. Without root that is 4 MB, or 208 KB on older kernels, while a path of 2 Gbit/s and 40 ms holds 10 MB.

## Options

| Option | Verdict |
| --- | --- |
| Receive on many sockets of one port | Dropped on paper. The kernel chooses a socket by the source port, and a flow on one path keeps only two. Dealing by a filter would reorder packets. 208 KB would need a hundred sockets at 80 ms. |
| Add the pacing rate times the round trip to the window | Dropped on paper. The law excuses a receiver's overflows, so a slow receiver would overflow for ever. |
| **Add what the path has delivered in one round trip** | What is on the wire is not in the socket. A slow receiver delivers less, so its queue stays within the window. It grows by one window in each round trip, and is remembered between bursts. An overflow cuts it by 15%. |

The price is that a receiver which stalls for longer than its socket bridges now loses packets. Simulated with 208 KB and stalls of up to 5 ms every 50 ms, a flow resent 2.6% and got 35% of 2 Gbit/s, where the window alone allows 2%.
Paths under 2 ms keep the old rule, on which an incast relies.

I expected that to be all, but sums stopped at 55% to 77% of the path at 40 ms. Two more windows were 16 MB: a stream's, and the number of chunks that a plan reduces before it gathers.
A loss holds a stream up for two or three round trips. Both now grow with the round trip, up to eight times at 80 ms. They were only changed together. The extra memory was not measured.

## What each gained

Two ranks without root, timed by turns three times with `bench/collective/long_path.py`, in Mbit/s of payload. The first two columns are from one comparison, with sums of 100 MB and 400 MB for the two rates. The last two are from
another, with 250 MB and 1 GB for sockets of 4 MB. Each is the typical last call of a run.

| Path, loss and socket | Before | With the wire left out | The same | And with the larger windows |
| --- | --- | --- | --- | --- |
| 500 Mbit/s, 80 ms, 0.1%, 4 MB | 300 | 340 | 450 | 450 |
| 2 Gbit/s, 40 ms, 0.1%, 4 MB | 750 | 1,330 | 1,470 | 1,770 |
| 2 Gbit/s, 40 ms, 1%, 4 MB | 710 | 1,040 | 1,140 | 1,740 |
| 2 Gbit/s, 80 ms, 0.1%, 4 MB | 380 | 740 | 770 | 1,680 |
| 2 Gbit/s, 80 ms, 1%, 4 MB | 380 | 490 | 620 | 1,650 |
| 500 Mbit/s, 40 ms, 0.1%, 208 KB | 39 | 360 | 430 | 360 |
| 2 Gbit/s, 40 ms, 0.1%, 208 KB | 39 | 920, for 100 MB | 1,380 | 1,350 |

## What remains

- A first call takes 1.2 to 3.2 times its limit: 11 to 14 s for 1 GB at 2 Gbit/s and 80 ms, against 4.8 s later. The simulator shows the same with ample sockets, so the cause is probably how slowly the rate rises.
- With sums of 100 MB, the fifth call was a fifth slower than its neighbours in about half of the runs, with or without these changes. That is the 360 in the last column. The cause was not traced.
