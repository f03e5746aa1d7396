# A hook's callbacks stop at their first collective

PowerSGD's callbacks start collectives while `backward()` starts others. Release 0.4 kept their order by waiting inside `then`, and read bytecode to guess when it could skip that.
The wait deadlocked models that communicate in their backward pass, and the guess missed hidden collectives. Only the last of these was built.

| Design | Verdict |
| --- | --- |
| Run all callbacks at the end of `backward()` | Decompression loses its overlap, and a hook that waits for its callback by an event or by polling hangs. |
| Give the callbacks' collectives a second group | It keeps all overlap, but each failure, abort and change would have to reach both groups. |
| Run the hooks themselves on another thread | Their collectives race with the others of the backward pass. |
| Run the callbacks in order on one thread, which stops before a collective | Chosen. It predicts nothing, and local callbacks behave as with Gloo. |

Four cases needed more.

- The thread is released by a final callback that each bucket queues. In a nested backward pass, whose end is the middle of the outer one, only the last bucket does.
- A static graph's first buckets are started and awaited within one final callback, so there each hook waits itself.
- Under `Join`, a rank without inputs waits for its buckets before it sums the unused parameters, and the others do so afterwards. Its hooks therefore return finished futures, and the real ones are awaited last.
- Without a warm start, one bucket's callback clears what PowerSGD's hook has prepared for the next. So once it compresses, its whole hook runs in the bucket's turn. It had no overlap to lose.

A tester found four faults in the first version.

- `barrier` and `is_completed` in a hook did not follow its callbacks (`torch/barrier-in-a-hook-passes-its-callbacks`).
- Only the last bucket released the thread, and DDP can skip it (`torch/hook-hangs-if-the-last-bucket-is-skipped`).
- A hook can hide PowerSGD's state (`torch/wrapped-powersgd-state-fails`). Without a warm start, its callbacks are now awaited in place. Gloo fails that program.
- A sparse sum's callback that ran at once cleared the call's label (`torch/sparse-sum-in-a-callback-makes-the-ranks-differ`).

ZeRO's two overlapping hooks, alone and around PowerSGD, gave the same sum of weights as with 0.4.

One kind of program is lost: a hook that waits for a communicating callback on some ranks only. Its ranks do start their collectives in different orders, and it now fails with "the ranks differ".

## A hook that waits on one rank

`torch/hook-that-times-its-sum-on-one-rank-fails` and `torch/callback-of-a-done-sum-reads-a-later-bucket` make the same calls on rank 0: they wait for a sum, and attach a callback that communicates.
In the second, that must end before the hook returns. In the first, the other ranks have started the next bucket by then. So no rule that a rank can follow alone serves both. These were examined on paper, and none was built.

| Design | Why not |
| --- | --- |
| The ranks vote at the callback's first collective | A rank that loses must suspend a callback which is running on the hook's own stack, perhaps under its lock. |
| Every rank waits in `then` for a callback that has communicated before | That is the wait in the middle of `backward()`, and it misses the first time. |
| Each model's callbacks get a hidden second group | It is the one rule that needs no guess, and would replace most of turns.py. But the ranks must agree on its name without talking, so different callbacks would hang where they now fail at once. Its join blocks a hook. And a failure in it would have to reach the first group, with its blame and its `took_effect`, for every job with PowerSGD. |

A second order of collectives within one group would have none of those faults.
