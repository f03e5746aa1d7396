# Places for callbacks

## The problem

A callback runs at another moment on each rank: at once where its operation is done, and later elsewhere. If it starts a collective, the ranks can pair different calls of one size, and get wrong sums.
Release 0.5 kept a place in the order only for a collective's callback, in that collective's group. For all others it compared names, counts of overtakings and other threads' rivals.
A dozen pages in [bugs](bugs) each add a rule to that, and three wrong answers remained. [One of those pages](bugs/callbacks-of-two-threads-swapped-two-sums.md#tried-and-failed) shows that no further check could end them.

## In C++: the program names the groups

`on_done({leaders, host}, action)` keeps a place in each of those groups, and the callback's other collectives throw. The order is then that of a program which waits and calls the function itself.

| 300 random programs of two ranks and two groups | Right | Failed with an error | Wrong |
| --- | --- | --- | --- |
| Names, as in release 0.5 | 175 | 125 | 0 |
| A prototype with places | 300 | 0 | 0 |

`NamedGroups.RandomProgramsGetRightSums` draws 300 new programs of that kind in each run, with refused calls among them. Four details decide whether the refusal is alike on every rank.

- **A callback that runs at once borrows no place from one around it.** The prototype looked through all the enclosing callbacks. A call was then accepted where the inner one ran at once, and refused elsewhere.
- **Keeping a place counts as a call.** A callback without a place in a group would keep one there at a moment that differs by rank, so it may not name that group.
- **`notify`, the log hook and the callbacks of streams have no places.** They race in the same way.
- **A callback has the first place in a group that it opens,** or in a generation that it asks for. Nobody could have named that group before, and recovering within a callback would have become impossible.

One byte of the signature stays, which says whether a callback made the call. Places do not need it. But if a callback throws on one rank, its place is given up, and that rank's next plain call would meet the others' callback.

An independent test then found two wrong answers, and two needless failures.

| Fault | Cause | Fix |
| --- | --- | --- |
| Two callbacks each summed, and the first threw on one rank. Both ranks got 1,001, for 2 and 2,000. | The byte tells only callbacks from plain calls. The endpoint stopped after the operation's other callbacks, and another endpoint never did. | An exception fails the groups before their places are given up. |
| Two callbacks of a change swapped their sums in the next generation. | A place that was kept before the generation had joined was dropped, so a later one came first. | Such actions wait for the join. |
| Labels differed between ranks. | A callback read and wrote the group's one label, at a moment that differs by rank. | Each place has a label. |
| A wait in a callback passed on one rank and threw on another. | Only the callback thread refused it. | One that runs at once is refused too. |

The cost is that later collectives in the named groups wait for the callback, also while its message has not come. Programs whose callbacks cross groups, or follow messages, need the new argument.

## In PyTorch: C++ gets a future that is done

The backend labels the callbacks that Python attaches. It cannot see those of C++, since `Future::addCallback` is inline, and one that runs at once looks like a plain call.

| Design | Outcome |
| --- | --- |
| Label a late callback by how many calls have overtaken it, as in release 0.5 | The second of two swapped calls fails, but the first is wrong. |
| Hold later calls until the future's callbacks have returned, and fail if one starts a collective meanwhile | Not built, since it leaves a swap. After `g = f.then(a); f.then(c); g.then(b)`, a done `f` runs a, c, b, and a pending one a, b, c. No call is held, and either looks like one callback with three calls. It also covers only the future's own group, and fails right programs by chance. |
| Have later calls block until then | It fails no right program, and leaves the same swap. |
| **`getFuture()` waits for the collective** | All callbacks run at once, in the program's order and in any group, as under NCCL. It needs no state. |

C++ code thereby loses the overlap between `getFuture()` and its wait. If the other ranks join that collective only after a later call of this rank, it times out. Such code can keep the `Work`, and ask for the future when it needs it.
A message has no future in C++, as with Gloo, since waiting for it would hang most programs.

DDP's own C++ asks for each bucket's future, and must not wait. Exempting all of `backward()` would leave the wrong answer to C++ hooks, which are the likeliest to chain collectives.
So the backend looks up which library has called. PyTorch's own hooks start no collective in a callback (`default_comm_hooks.cpp`), and get pending futures as before.

## What remains

A callback can hand its collective to another thread, and wait for that thread. The call then has no place. Where the callback runs at once it comes before the caller's next call, and elsewhere after it.
Its twin is a right program in which a plain thread makes the first call on one rank and the second on another, while an unrelated callback runs. The library sees the same calls on the same threads, and cannot see who started a thread's work.

In PyTorch, C++ can still attach to a pending future that it did not ask this backend for: one that Python or PyTorch's own C++ has handed it, or another backend's, or the program's own.

| | One history | Its twin |
| --- | --- | --- |
| Rank 0 | The future is done. The callback runs at once, and sums `a`. | It sums `a` in a plain call. |
| Rank 1 | The future is pending, with that callback. It sums `b` in a plain call. | The future is pending, with a callback that waits for the next sum. It sums `a` in a plain call. |
| The right outcome | The two sums must not meet. | They must meet. |

Both ranks' backends get the same calls, on the same threads, with futures in the same states, and neither can see a callback before it runs. Holding rank 1's sum until the callbacks have returned would hang the twin.
For a message's future, even holding it until they begin would, if the message is sent after the sum. For another backend's future or the program's own, the backend does not know that it exists.

The histories part when the callback runs. If one of the backend's futures runs a callback that it has not seen, and that starts a collective, the group fails. So such a program usually fails at its first try, but the one sum before can be wrong.
