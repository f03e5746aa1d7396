# A hook's callbacks stop at their first collective

The first two sections describe release 0.5. [Its clocks have gone since](#without-clocks).

## One thread for each model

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

## Without clocks

Release 0.5 watched the stacks of the hook and of its callbacks, and let a callback go on, or pass another, after 0.5 s, 3 s or 30 s. Each timer ended one hang, and let the ranks differ in another program.
Messages and Gloo's collectives have no labels, so there the ranks differed silently: 374 to 416 of 1,190 messages were wrong in five runs of `torch/hooks-callback-takes-the-next-hooks-message`.
Reading other threads' frames can also deadlock Python 3.11.

Now no callback ever passes another, and three rules decide the rest.

1. A callback stops before a labelled collective, unless only its model's callbacks have used that group.
2. A callback and the pass must not share a Gloo group, or a peer, direction and tag, between the attachment and the wait.
3. A callback that stays stopped, or holds up later ones, fails the group at its timeout. That clock decides no order.

### Raising is not enough

[The prototype](alternatives/second-call-raises.patch) raised at the second of two racing calls. But by then the first can have met the other side's call on another rank. The tests in `test_hook_races.py` make one rank's
hook slow and the other's callback, so that it does. Three additions close that window, and each is needed:

| Of eight races, run once each | Cases in which the program saw wrong data |
| --- | --- |
| Only the second call raises | 8 |
| The pass remembers only this step's channels | 1: a hook that takes its callbacks' tag in a late step |
| No message stops | 2: a shared tag from the first step on, and a callback that takes its hook's tag in a late step |
| Gloo's ranks compare nothing | 4: all of Gloo's but one |
| With all three additions | 0 |

- **The pass remembers the callbacks' channels.** It raises if it uses one while any callback is outstanding, before that one has called.
- **A callback's message stops if the pass has used its tag,** in this pass or ever beside a callback. Every rank's pass then goes first, and gets right data. The first try at this, in release 0.5, counted any earlier use, and
  hung a hook that sends by itself during a warm-up.
- **The ranks of a Gloo group compare labels before a callback's collective.** They use messages, which no collective can take. Only callbacks take part, so the pass never waits. It costs them one more round trip through rank 0.
  This is the only cure for a hook that waits on one rank alone, since that rank sees no race.

These were dropped on paper.

| Design | Why not |
| --- | --- |
| The pass waits for all outstanding callbacks before each of its messages | It needs no error and no history. But a send lasts until it is received, so a hook that receives what another rank's callback sends would hang, and so would experts that exchange tokens by messages. |
| Callbacks' messages get tags of their own, unseen | A callback could no longer send to a plain `recv`. |
| Gloo's collectives stop like labelled ones, and the ranks compare how often each was overtaken | It would keep a shared Gloo group working. But a hook that waits on one rank would hang until Gloo's timeout, and Gloo's collectives and messages would need two rules. |

### Whose group it is

A group counts as a model's own if nothing had called in it when a callback first did. A wrong guess costs only "the ranks differ", and the first other user ends the claim.
Two models with one unused side group first failed that way, since each rank's quicker model claimed it. Now a claim waits until the models that attached earlier have reached a collective or have ended their callbacks.

### What it costs

A callback that waits for a later bucket's, and a hook that waits by a semaphore for a callback in a shared group, ran in release 0.5 after a stall of up to 30 s. They now fail at the timeout. A hook that shares a Gloo group with its callbacks
raises. All nine such cases of the tests fail on Gloo too. In return, a wait by any means works at once if the callback has its own group, of either backend.

`test_shipped_hooks.py` compares 16 settings of PyTorch's hooks with Gloo, bit for bit and under random delays. The quantization hooks need their gathers stacked for that, on both backends, and `batched_powerSGD_hook` fails its own assertion on both.

A step of eight tiny buckets on one rank took 1.73 to 2.37 ms of CPU time with fp16, against 1.51 to 2.03 ms in release 0.5, and 5.2 to 6.7 ms with PowerSGD, against 4.8 to 6.4 ms.
Those are three alternating runs on a busy core, and include the other changes since that release. It is 20 to 85 µs for each bucket.

The plan was to save 270 lines. The clocks were 214, but closing the first call's window, rule 3 and the claims took more than that.

### Random hooks

920 random programs of two and three ranks used sums and messages of both backends in the hook and its callbacks, with random delays, and with waits on no rank, on all or on one.
756 trained with right data, and 152 raised with none wrong. In 9, a message was wrong before the error, as below. No rank had wrong data without an error.
The other 3 failed with "the ranks differ", because the pass took a group that the callbacks had claimed. Release 0.5 ordered those. `test_random_hooks_give_right_data_or_raise` draws more, without the waits on one rank, which take a timeout.

An independent test then found two more ways to a wrong value before the error. Labels did not tell two models apart, so they now count the hooks that were registered since the default group was made.
And a callback that had only ever run at once had left no trace (`torch/callback-that-once-comes-late-swaps-a-hooks-message`). Its channels are now kept by its function, so that other outstanding callbacks raise no false alarm.

### What remains

| A racing program | A right one, with the same calls so far |
| --- | --- |
| Rank 0's callback sends on a tag that nothing has used. Rank 1's hook receives on it while its own callback, which will too, has not begun. | Rank 1's hook receives what rank 0's callback sends, and its own callback receives nothing. |

Rank 1 cannot wait to see what its callback does, since that callback's sum may need a rank that is waiting for this hook. So the message is delivered. When the second call comes, the group fails, and `backward()` raises even if the program has caught the call's error.
If the hook has used the tag before, a callback's message stops, so that takes a hook that waits on one rank alone. That rank's calls are then those of a right program in which all wait.
The same holds between two callbacks whose futures the program's own threads complete in different orders: until the earlier one calls, it may be one that sends nothing.
