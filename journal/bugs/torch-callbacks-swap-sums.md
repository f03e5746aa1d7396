# Sums took each other's data when the ranks' callbacks differed

## Found by

The tester of the clients, and then a generator of random programs.

## How it showed

Both ranks made two sums in the same order. Rank 0 made the first in a callback, and rank 1 the second. All four results were wrong, with
no error (`torch/torch-callback-behind-a-plain-call-swaps-sums`). Gloo and release 0.2 run this rightly. The fault came with the
[callbacks' own sequence](torch-callbacks-pair-wrong-collectives.md).

## Cause

The backend paired any two callbacks that were next in turn, also against the order of the calls. The program's calls passed a callback's
on weak evidence: that another thread had attached it, that the group was new, or that two bits of a hash matched.

## Fix

The backend departs from the order of the calls only for what is the *same callback* on all ranks: one function, attached through the
same lines of the program, after equally many of the group's calls. Any other pair must have equally many plain calls before it, which
makes it the pair that Gloo would form. Otherwise the group fails before data moves. Plain calls pass a callback's only if every other rank
has the same callback pending.

Waiting for earlier callbacks gives an order that Gloo could have had with other timing. Starting one ahead of PyTorch's depth-first order does
not. So such a call must be of the same callback, and plain calls wait until that future's callbacks have returned. A blocking call that has not
returned may count as before or after another thread's callback, since only timing decides that.

One case is left. If the ranks attach the same callback at the same place, but mean it for different collectives and force different
orders, they get each other's data. The backend sees exactly what it sees of PowerSGD on one fast and one slow rank, where that pairing is the right one.

No backend can serve both. Let rank 0 sum `a` in the callback and then `b` outside it, and let rank 1 sum `x` outside it and then `y` in the callback. All
four have one type and size. One program means `a + x` and `b + y`, as the order of the calls has it. The other means `a + y` and `b + x`, as PowerSGD
does. The two differ only in what rank 1 later takes `x` and `y` for, so they can have the same lines, calls, bytes and timing up to both results. Whatever
the backend does, it does for both: it gives one of them wrong sums, or fails both. PowerSGD is documented to work and has this race in plain use, whereas
the first program must force two orders through one function. So the manual states the pairing.

## Cost

Ranks with different callbacks that race with asynchronous calls now fail when the order differs. With Gloo they get wrong sums then. Each
attachment reads the caller's frames and a counter of each group.

## Test

tests/system/torch/test_random_programs.py, which also runs its programs on Gloo. The case that is left is expected to fail there.

## Tried and failed

Dropped on paper: telling callbacks apart by how often each has been attached. A rank that is also in another group has other counts, and
PowerSGD would fail there.

Dropped on paper for the case that is left:

- **Going by the order of the calls if the future is the program's own,** as it is in that test. But in
  `test_a_callback_that_runs_late_on_one_rank_is_paired_with_no_plain_call`, the ranks also complete their own future on either side of
  a plain call, and there the callbacks' sums belong together. The two differ only in which tensor is meant.
- **Failing whenever the same callback runs at different places.** That ends the wrong answer, but also fails that program, and PowerSGD whenever one rank is slower.
- **Comparing the calls' shapes.** Calls that differ fail already. Those that are left have equal types and sizes, and a tensor has no name that the ranks share.
