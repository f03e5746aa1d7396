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
- A static graph's first buckets are started and awaited within one final callback, so there the last hook waits itself.
- Under `Join`, a rank without inputs waits for its buckets before it sums the unused parameters, and the others do so afterwards. Its hooks therefore return finished futures, and the real ones are awaited last.
- Without a warm start, one bucket's callback clears what PowerSGD's hook has prepared for the next. So once it compresses, its whole hook runs in the bucket's turn. It had no overlap to lose.

A tester found four faults in the first version.

- `barrier` and `is_completed` in a hook did not follow its callbacks (`torch/barrier-in-a-hook-passes-its-callbacks`).
- Only the last bucket released the thread, and DDP can skip it (`torch/hook-hangs-if-the-last-bucket-is-skipped`).
- A hook can hide PowerSGD's state (`torch/wrapped-powersgd-state-fails`). Without a warm start, its callbacks are now awaited in place. Gloo fails that program.
- A sparse sum's callback that ran at once cleared the call's label (`torch/sparse-sum-in-a-callback-makes-the-ranks-differ`).

ZeRO's two overlapping hooks, alone and around PowerSGD, gave the same sum of weights as with 0.4.

One kind of program is lost: a hook that waits for a communicating callback on some ranks only. Its ranks do start their collectives in different orders, and it now fails with "the ranks differ".
