# Which collectives may pass each other

A group ran its collectives strictly one after another. A 4-byte all-reduce that was called behind an asynchronous one of
200 MB took 136 ms, where Gloo, with its two worker threads, took 2.2. Programs do this all the time: they log a loss, or
check for overflow, while gradient buckets are in flight.

Strict order had given three things for nothing: calls on one buffer saw each other's results, one stream to each peer needed no
headers, and a rank that left could say how far it had come with one number.

## Options

Only the last was built, so there are no numbers for the others.

| option | verdict |
| --- | --- |
| Two queues that take calls in turn, as Gloo's threads do | A small call still waits if both hold a large one, and calls on one buffer race. |
| One queue for small calls and one for large ones | A call of 33 KB waits behind 200 MB. The ranks of an uneven all-to-all do not agree on whether it is small. And one small call that waits for a large one's memory holds up all later small ones. |
| A stream for each collective | Opening one costs a round trip, and DDP's buckets would all share the link and all end late. |
| Cut large calls into slices, and schedule slices | Every rank must then pick the same slice next, which takes agreement, or every chunk needs a header, which rules out receiving straight into the tensor. |
| **Tagged small messages, size classes for the rest, and a check of memory** | Chosen. |

Small steps and signatures of all collectives share one urgent stream, with a sequence number in each message. They were copied
anyway, so holding one for a call that has not been made costs nothing. Large steps go by one of three pairs of streams, by size,
and keep their order there. The two ends of a link always know its size, even in an uneven all-to-all.

A collective waits for earlier ones whose memory conflicts with its own. That is decided from the plan's steps, by each rank alone,
and ranks may decide differently. It cannot deadlock, since a collective only waits for earlier ones. `ordering_test.cpp` queues
random calls at different offsets on each rank, and compares the memory with that of a serial run.

## What had leaned on strict order

- **Verification by acknowledgement.** A scatter's root learned of a wrong block size only because the receiver never committed
  it. Small messages are now committed on arrival, so a signature states both what its rank sends and what it expects.
- **Failures.** A rank may exit after its part in collective k. If collective k + 1 could fail the group for lack of that rank, k
  would fail too on slower ranks. So only the oldest collective raises a death, a departure or a timeout.
- **PyTorch's coalesced calls** were represented by their last operation, and `destroy_process_group` waited for the last collective.
- **Copies.** A result that is written back from a contiguous stand-in could now overwrite the input of a large call still in
  flight. The backend's check had covered only the earlier call's outputs.
- **A test** used a small all-reduce as a fence for earlier calls. That cannot hold together with passing, and only barriers remain there.

## What is left

A call of 2 MB still waits behind one of 30 MB. Callbacks of collectives in different size classes may run in different orders on
different ranks, as they may with Gloo, so collectives that are started from such callbacks need a group each.
