# A source or output that changed during a transfer went unseen

## Found by

The tester of the operator's tools.

## How it showed

Both ends exited 0 when a new version was renamed over the source, when the output was removed during its last check,
and when a mapped source was changed and changed back so that both passes saw one mixture:
`transfer/source-replaced-by-rename-passes`, `output-removed-during-last-check` and
`source-changed-and-changed-back-is-torn`.

## Cause

Only the open descriptor was examined, the name was checked before the last pass only, and two equal passes do not prove
that the file ever held those bytes.

## Fix

Both ends look at the name again after the last pass, and `send` does so at each piece and before it exits. The last
pass is `File::read_at_rest`: it notes the change time, waits for the next tick, writes the file back so that the next
write through a mapping faults, reads, and compares the time. A new mode moves that time too, so a disturbed pass is
repeated, up to three times.

**Still open on tmpfs**, where a write through a mapping moves no time.

## Cost

Each end waits two clock ticks, and a source with dirty pages is written to its disk before the end is sent. A source
that is removed or moved during the transfer now fails it.

## Test

`transfer.source-changed-in-step-is-torn`, `transfer.source-replaced-by-rename-passes` and
`transfer.output-removed-during-last-check`, which all failed before. `transfer/source-on-tmpfs-changed-in-step-is-torn`
is expected to fail.

## Tried and failed

A read lease would show a writer on tmpfs, but it is refused whenever anybody merely has the file open for writing, as a
program that sends its own temporary file does, and only the owner may take one. It was not built.

No order or number of reads can replace it. Each read sees one part at one moment, so a writer that undoes its change between
reads leaves exactly the bytes and times that an unchanged file with the mixture would.

A writer cannot be made to show itself either. On tmpfs even a read fault maps a page as writable, so writing the file back or unmapping its pages
forces no later fault. `/proc/*/maps` shows only that a process of the same user could write. Refusing for that, or for a refused lease, would fail every
program that sends an unchanged array which it still has mapped, and other users' writers would stay unseen.
