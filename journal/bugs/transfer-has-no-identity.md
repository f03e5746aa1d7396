# A file of a batch went into the next transfer's output

## Found by

The tester of the operator's tools.

## How it showed

With a loop of `send` beside a loop of `recv` on one port, one lost packet or a rerun put every later file into the
wrong output, and every `recv` exited 0: `transfer/lost-packet-sends-a-file-to-the-next-receiver`,
`rerun-of-a-batch-puts-files-in-the-wrong-outputs` and `finished-recv-succeeds-for-another-file`.

## Cause

Every transfer's stream is named "file", so a sender took the next, empty `recv` for its own on an empty disk. A
finished `recv` left after 1 s, and ignored its sender's refusal.

## Fix

Each end has its state's random identity, and a label, which is a checksum of its file's absolute path. The ends save
each other's when they attach. A peer that differs in both is another transfer's, and is never attached. A replaced
machine that runs the same command has the same label, so it catches up. Once the end has been acknowledged in a run,
only the identity counts.

A finished `recv` waits for its sender up to the timeout, leaves when that has confirmed, and fails if that refuses. Two
ends that have never met, or whose state is of format 1, still cannot be told from each other's peers: that needs a name
from the user.

## Cost

`recv` stays 150 ms after the end, instead of 20. A finished sender's state no longer serves a second output at the same
address; it needs a new state folder.

## Test

`tests/system/transfer/test_batches.py`, which failed before.

## Tried and failed

The tester of this change showed what is left. If the receiving machine is replaced and starts later than the timeout, a finished
`send` exits 0 alone, as the manual promises, and its loop's next file meets the first, empty `recv`
(`transfer/late-replacement-gets-the-wrong-file-of-a-batch`). A longer wait only moves that, and the wait itself can outlast the next
receiver's (`transfer/rerun-waits-until-the-next-receiver-gives-up`). A `recv` that is killed just after its file, and run again, fails
when it hears only the next sender (`transfer/late-kill-of-recv-fails-a-batch`). All three are open, and none has a fix within the
commands' present arguments:

- In the first, the fresh `send` and the empty `recv` have exactly the arguments, state and packets of a user who means to send that
  file to that output. Only a name for the transfer, or another exit code for "none was heard", can tell them apart.
- The second is the price of waiting for a late receiver, without which `send` exits 0 for a receiver that lacks the file.
- The third `recv` sees just what one sees whose state folder and output were reused for another sender's file. That one must not exit 0
  with the old file in place (`Batches.test_finished_transfer`).

Two more designs for the third were worked through and dropped. A mark that `recv` saves as it exits would tell a killed run from a reused folder,
but not from one that was killed and then reused, which would exit 0 with the old file. That trades a visible failure for a wrong answer. Making `send` wait
until `recv` has left only moves the window, since one of the two must leave first.

A sender whose state was saved by an earlier release knows nothing of its receiver, so it too has never met one
(`transfer/upgraded-batch-sends-a-file-to-the-next-receiver`). That is open as well. Refusing an empty `recv` there was worked through and dropped. The two have exactly the
arguments, state and packets of a transfer whose receiver has lost its state and its output, which that release's manual says will resume.
