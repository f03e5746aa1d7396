# Counting wake-ups

On these virtual machines, waking a sleeping thread takes about 30 us, and costs the waker about 5. Most of the
runtime's design follows from that.

## A blocked caller serves the socket

The usual blocking interface hands each message from a loop thread to the caller. That adds two wake-ups to the two
that a round trip needs, which by the figure above would be about twice TCP's time, against a target of 1.5. So it was
not built. Two other ways were considered and dropped:

- Both threads wait on one epoll, and the kernel wakes the latest. Under load it wakes the other too, to fight for the lock.
- The loop thread parks for a lease. Then the socket goes unread after a call returns, and an idle endpoint keeps waking.

Instead the loop thread sleeps on an epoll that holds the reactor's, and a caller turns that off while it waits. It
costs two `epoll_ctl` calls for each wait, and the median round trip is 4 to 7 us longer than through callbacks.

The lease came back later, for quick exchanges only. A reply that arrived between two waits woke the loop thread in about
one trip of 40, which set the blocking interface's 99th percentile: 1.38 to 1.51 times TCP's on Zen 4. After eight waits
in a row the thread now sleeps on a timer of 0.5 ms, and that gave 1.12 to 1.28. If the timer rings, the exchange is over.

## The 99th percentile was timers

Medians were level with TCP's from the start, but the 99th percentile was 1.3 to 1.5 times TCP's through callbacks and
1.6 to 1.9 through the blocking interface. Three things happened about once a millisecond, so in one trip of 15:

1. The lazy reply's timer rang. Now a reply that has waited half its time follows the next data out.
2. The sender asked for news of commits that were arriving anyway. Now a commit cancels the question.
3. The timerfd rang for a deadline that had since moved, because it was only ever set earlier. Now it is also set
   later, once it would ring in the first third of the wait.

Together they gave 1.08 and 1.24, against 1.28 and 1.56 in the same sitting. They were not measured apart.

## A paced sender does not listen

A worker in a ring woke for its pacer, for data and for acks. While a batch is due within a sixteenth of the queue
budget, it now sleeps on its timer alone. Delay samples use the kernel's stamps, so they stay true. On rack-scale with
12 cores, under the control law of the time, slowdown went from 1.38 and 1.44 to 1.24 and 1.25, and CPU for each
iteration fell by 7%. The hope had been for a third or more; flows that wait on their window must still listen.

## Small sends

Every blocking `send` transmitted at once, so 1 KB messages went at 0.5 Gbit/s. From the ninth call in a row, each
within 3 us of the last, the work now waits for a full batch, a blocking call or 100 us. That gave 2.0 to 3.6 Gbit/s.
The first attempt counted the system calls of a flush as a gap between calls, and so hardly ever engaged.

[small-messages.md](small-messages.md) goes on from there.
