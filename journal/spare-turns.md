# Spare turns in a large incast

A receiver gives a limited number of senders a turn at a time, so that their windows together fit its buffer. With the small law, a
thousand senders into one receiver broke the bound: the link idled between the end of one turn and the first data of the next, since
the shorter queue no longer covered that gap.

`ReceiveShare` now hands out spare turns ahead of need, and an incast's worst burst takes 1.05 times its equal-share time. Only this
design was built. A longer queue for everybody would have covered the gap too, but it does not fit the shallow buffers where incast matters.
