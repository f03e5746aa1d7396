# Naming each transfer

## The problem

Every transfer used one stream name, and an end guessed whether a peer was its own. It used checksums of paths, three masks over them, the
source's size and an attribute on the output. Ends that had never met had none of these. Two reproducers put a file into another file's
output, and both ends exited 0. In two more, a finished end waited out its timeout and failed the next transfer.

## The decision

The user names the transfer, and the stream is called `file:NAME`. Streams of different names never attach, and their state files
differ, so the streams needed no new code. All of the guesses went.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A default name | None | The file's base name, since every `step*/model.pt` has the same. |
| One state folder under two names | Each name has its own files, the output's claim among them. A loop then needs one folder. | Refusing it, which needs a record of the name and helps nobody. |
| Names over 48 bytes | The stream's name holds their HMAC. | A stream's limit of 100 bytes, which the paths of checkpoints pass. |
| How an end learns the other name | An unanswered sender states its name on an ephemeral stream, and the receiver aborts that with its own. | A new field in the stream frames, for one caller. A key for each name, with which the ends cannot talk at all. |
| An unnamed state folder | Its state is saved again under the next run's name, and the old file is removed. | A stream option for the state file's name, which would stay for ever. The prefix `file:` keeps a transfer that is named `file` from looking old. |

## How long a finished end waits

Two needs conflict. A receiver that has lost its output and starts 2 s after the finished sender must be served. The next receiver of a
script, with 4.5 s of its timeout left, must not be kept waiting. Release 0.2 waited 1 s, and 0.3 the whole timeout, so each failed one of them.

The wait is now 3 s, and ends as soon as an end of another transfer is heard. That settles loops on one address. A script with an address for each file
still spends 3 s on each finished transfer, so over ten of them outlast a waiting peer's default timeout, and it fails visibly.
A receiver whose end was never confirmed waits the whole timeout, since its sender still needs it. It gives way only to an unfinished sender.

## The list of receivers stays

The plan was to delete it, as one of the guesses. But a name says which file is meant, and not who has it. Suppose that one name and one state folder send a file to
several hosts. Without the list, `send` either exits 0 toward a host that is down and never had the file, or fails when it is run again toward an earlier host.
The list records facts, so it stays, with one for each name.

## When a finished end leaves early

At first any end of another transfer let it leave. When both loops of a batch ran again after the outputs were lost, each `send` then heard the
previous file's `recv` as it closed, and left before its own had started. Only an unfinished end keeps the address for long, so only that counts.

## Ends that finished with a CRC

An end that finished under release 0.1 or 0.2 has only a CRC of its file. At first we let it exit 0 with no peer if that matched, to keep the rerun
of such transfers working. That missed a change that keeps the CRC, which is a wrong answer, and the file's times would be another guess. Such an end
now needs its peer once, and fails with `peer_silent` without it.

## What was checked

All the batch reproducers pass with a name for each file. `upgraded-transfer-resumes` passes with real builds of releases 0.1, 0.2 and 0.3,
for finished and unfinished transfers, and with either state lost.
