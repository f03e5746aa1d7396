# The PyTorch backend: order, interrupts, keys and addresses

## Results that go through a copy

A tensor that is not contiguous, or is one of a coalesced set, is reduced in a stand-in and copied back. The group runs its
collectives in order, but the copy back ran on whichever thread completed that work. So a `barrier()` that its own waiter completed
could overtake it: a `channels_last` tensor was still unreduced after the barrier in 48 to 59 of 100 tries. The copy in had the
mirror fault. It was made at the call, so a second call on the same memory could read it before the first had written.

| option | why not |
| --- | --- |
| copy on the network thread, in the group's order | A large strided copy would hold up acknowledgements for every group. |
| complete all works on one thread, in order | A future's callback may wait for a later collective, as PowerSGD's does, and would deadlock. It also adds a wake-up to each small call. |
| a barrier waits for the earlier futures | The same deadlock, from a barrier inside a callback, and it mends only barriers. |
| queue a dependent call, and start it later | It never blocks, but argument errors would become asynchronous, and every later call would have to queue behind it. |

What was chosen splits completion in two. *Settling* copies back and runs none of the caller's code, so any thread may do it for
any finished work, and a collective settles all finished ones before it completes. That gave 0 of 100. A call that overlaps an
unfinished output, with a stand-in on either side, waits for it in the caller. Calls on contiguous tensors never wait. None of the
rejected options was built.

## Ctrl-C

The backend's own waits run in 50 ms slices on the main thread, and let Python's handlers run between them. If one raises, the group
is aborted, since the caller is about to have its tensors back. That left the commonest case: DistributedDataParallel waits in
`Future::wait`, which is PyTorch's own and not virtual. Only failing the future ends it.

- A callback queued in the autograd engine could wait first, but it would also wait for collectives that are meant to outlive the
  backward pass.
- A chained C signal handler is lost whenever `signal.signal()` is called, which notebooks do for each cell.
- Asking whether the main thread has taken its `KeyboardInterrupt` has no public call. A pending call as the probe races with the
  handler, and would abort a healthy group when the program has caught the interrupt and sleeps.

So a thread listens on Python's wakeup descriptor. It aborts a group only if the handler is the default one, the main thread stays at
one instruction inside PyTorch for a second, and one collective stays unfinished for that second. A bare
`work.get_future().wait()` in the program's own frame is not covered, since it looks just like that sleep. The thread cannot make the main
thread run its handler, only let it out. PyTorch 2.13 runs Python code on the way out of `backward()`, so the `KeyboardInterrupt`
replaces the group's error there. In 2.7 it comes at the program's next call.

## The key

Rank 0 used to write the job's key to the store. Now each rank publishes a P-256 share, and rank 0 publishes the key masked with
each pair's secret, in the round that the ranks already had. An exchange takes about 1.5 ms, and rank 0 does one for each rank that
lacks the key, so later groups need none. A group-wide exchange in a tree would spare rank 0 that work, but needs a round for each
level. X25519 has a simpler call in Libgcrypt, but is not approved in FIPS mode. Nothing here stops someone who can write to the
store; only a key file does.

## Addresses

A rank used to resolve the store's name again and take the route to its first address. That is wrong when the first address is not
the one that worked. PyTorch has already found one that does, so the rank now reads both ends of that open connection. Opening a
second connection would repeat every timeout.

The first version trusted that connection on the store's own machine too. A test with two addresses failed: a host reaches itself
by any of them, so rank 0 listened on one that nobody else could reach. Such a rank's address is now tentative, and it takes the one
at which the others reached the store.

## A rank claimed twice

A result that lacks a process's token may be left over from before a restart, so it used to mean "wait". It cannot be left over if
the process saw that meeting begin, or saw it unfinished, and then it means that the rank is taken. A process that arrives after the
group has formed still waits. To tell it at once, the holder would have to prove that it lives, and a hung worker from the last start
would then block a restart that works today.

## No shared pybind11

The backend's class used to derive, in pybind11, from PyTorch's. That needs both to be built with one version of pybind11's
internals. A fresh conda-forge environment with PyTorch 2.7 has pybind11 3.1 (internals 12) beside a PyTorch built with 3.0
(internals 11). The backend now travels inside a process group that PyTorch's registry hands to Python by name, so any pybind11 will do.

## The flight recorder

`FlightRecorder::record` and `get` are declared in PyTorch 2.13's headers, but `libtorch_cpu` exports no symbol of that class. A
backend that instantiated the template would fill a recorder of its own, which PyTorch's dump never reads.
