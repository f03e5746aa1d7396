# The folder of attempts failed healthy ends, or failed them late

## Found by

A tester.

## How it showed

- With a slow mount, 1,000 idle receivers kept other streams from opening.
- The end that opened second was refused if it ran as another user.
- A relative folder in a removed working folder failed the whole endpoint.
- A receiver's hung mount left its sender `flowing`.

## Cause

The looks shared the state folder's threads. Each end made its peer's subfolder too. `std::filesystem::absolute` threw no `Error`. A look did not count as a wait for the disk.

## Fix

The shared folder has threads of its own, on which openings come first and idle looks last. An end makes only its own files, readable by all who can read the folder. The other two are handled as any disk's faults are.

A tester then found that a look of over 3 s stalled a stream for ever, and that a long queue of looks did so too. A lease now runs from the read of the end's own file, which comes last. Looks that are too slow even so count toward the timeout.

## Test

`SharedFolderThreads.*`, `AttemptFiles.CanBeRead*`, `AttemptsFolder.ThatHangs*`, `AttemptsFolder.ThatIsTooSlow*`, `AttemptsFolder.GrantsALease*`, and six scripts in `durable`.

## Cost

None.
