# Waits and failures that stay

These were all reported as hangs or needless failures. Each was examined on paper, and left alone, because its fix would break a right program or hide a wrong one.

## Waits

| Wait | Why nothing ends it sooner |
| --- | --- |
| In a subgroup, after a death outside it | The awaited rank is handling an error. It may go on afterwards, as a trainer does that has lost its evaluator. `test_a_wait_in_a_subgroup_outlasts_a_death_outside_it` is that job, and for 10 s it looks like `torch/torch-death-does-not-cross-subgroups`. The wait does end once that rank leaves, aborts or asks for a change. |
| Closing, for a callback that is running | The callback still uses the object, so a deadline would trade a hang for freed memory. |
| A later collective, behind an endless chain of `on_done` | The chain is the program's own endless loop. Letting the call pass would pair it differently on each rank. One that stalls fails at the timeout. |
| A send or receive that is polled rarely | That is how a program looks at a spare receive, which must never time out. |

## Failures

| Failure | Why it stays |
| --- | --- |
| The ranks attach different functions, or only some use a callback | The first two calls of `torch/torch-different-callbacks-fail-a-right-program` look like those of a job whose callbacks have raced. Labelling only calls that were overtaken, [as for C++](bugs/cpp-callbacks-swapped-sums.md), would pass it, but would give that job one wrong result. |
| A spare receive with `on_done`, or one that is polled often, times out | For an event loop, those are the only ways to wait. `notify` and `Counted::no` do not count. |
| A dropped receive has taken a message | The sender has been told that it arrived, so the loss must show. |
| A Python handler raises after a blocking collective | The caller cannot tell that the call took effect, and a retry would meet the others' next call. |
| A rank returns after `silence`, without TCP | The others have already failed calls on its account. |
| A process from an earlier start claims a PyTorch rank, or a rank restarts after the meeting | Nothing tells which of the two is right, and the others already have the first one's address. |
