# Answering for finished transfers

## The problem

A finished end [may not succeed alone](bugs/finished-transfer-takes-silence-for-success.md). Yet either of the manual's loops may be run again from the top,
while the other waits at a later file. So the waiting process must speak for the earlier ones.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| An option that skips finished files | It keeps the wrong answer for all who set it, and every script with a loop would. |
| The waiting end answers from its state. | The output may have been lost or changed since. |
| It opens the finished transfer's stream again. | That could repair a lost output too. But one process would write files that its command does not name, and wait out a lease for each file after a lost folder. |
| **It reads the file, and states its size and digest.** | It only reads, and reuses the stream on which ends already tell each other their names. The asker compares its own file, so it needs no state either. |

An answer names the random number of the process that asked, and its check begins after that process was heard. So no answer is older than the run that relies on it.

## Who answers

If both ends have finished each other's transfers and both answered, both loops would advance. The one ahead would end, and leave the other with no peer. So an end
answers only for what its folder finished before its own transfer. Receipts are ordered by the wall clock. A wrong order can only fail a rerun.

Only an answer that helps restarts the timeout. If any other end did, a receiver that has lost its output and is retried for ever would keep the sender waiting for ever,
though only the sender's restart can mend that. So the asker states its file's size, and another size gets no answer.

## What is lost

Ends with a state folder for each file cannot answer for each other, and nor can a receiver on another host that has exited. Some last message is always unconfirmed, so an end can
also be killed just after its peer has left. In these cases both ends must be run again.

That last case was common at first. `recv` stayed 130 ms longer than `send`, and `send` waited only 1 s for a receiver that had committed the end. In two runs of `kill_storm.py`,
24 of 38 files left an end alone. Now `send` waits for that receiver, and the two say that they are leaving and exit together.
