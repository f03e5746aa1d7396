# One owner for the core

## The problem

Any thread could run an endpoint's core under a fair mutex. With a thread at each end of 4,000 streams, 20 s carried 10,343 messages, and 154 of the
8,000 ends failed because their peer seemed silent. There were three causes:

- Each hand-over of the mutex waited for a thread to wake, and the serving thread queued behind all of them.
- Each call checked every blocked call.
- A blocked call needed the mutex once more to finish.

## The design

A call is now a function. A thread that finds no owner runs it at once, which keeps the latency of a lone caller. Otherwise the owner runs it
between two passes, in order. A blocking call is an attempt that the owner repeats when its stream changes, and the attempt does the call's
work, so the caller wakes only to return. The same test then carried 97,704 messages on the same three cores, and no end failed. The three cures were not measured apart.

| Option | Verdict |
| --- | --- |
| A plain mutex, with priority for the serving thread | Not built. It is the least code, but each call to a busy endpoint would still stop the data path for two wake-ups. |
| A queue to a dedicated thread, as in msquic | Not built. It adds two wake-ups to each round trip. |
| Removing `with_transport` | Not done. Its reservation is a dozen lines of the queue, and users would have gained nothing. |
| Not polling for the owner from its own core | No gain with messages of 1 KB, and a fifth more context switches. |

## What it cost

- **It is not less code.** `SharedReactor` and its mutex had about 800 lines. `CallQueue`, `Waiters`, `Servers` and what is left of it have about 1,200. The
  choice of the serving thread was the bulk, and all of it is still needed for small messages.
- A stream of 1 KB messages on one core an end is about a tenth slower, in noisy runs: 3.4 to 4.7 Gbit/s against 3.9 to 7.7. At 16 KB it is no slower.

## A trap

A stream that is used while a call is blocked on it is taken to have a second thread, and is then never blamed for a deadlock. Once an attempt did
its own sending, every stream looked like that. So a stream counts as blocked only between attempts.
