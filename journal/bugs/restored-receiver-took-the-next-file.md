# A receiver with a restored state took the next file of a batch

## Found by

The tester of the operator's tools.

## How it showed

A loop sent a growing log from one path. The first `recv` got back a state from the middle of its transfer, and ran again. It took the second
version into its finished output, and both ends exited 0 (`transfer/restored-recv-takes-the-next-file-at-one-path`).

## Cause

A receiver [admits a sender with another state folder](batch-from-one-path-shifted.md) while its transfer is under way, and judged that by its state alone.

## Fix

A sender states its file's size, and the receiver saves that with the sender's identity. A receiver whose output is as long does not count as
under way, whatever its state says.

The source may have shrunk since the backup (`transfer/restored-recv-takes-the-next-file-after-the-source-shrank`). Its whole copy then looks like a
part of the longer one, and can even be just what the output held at the backup. Nothing in the state folder can show that. So before the end is
committed, the output itself gets an extended attribute with its size, and a file that has it does not count as under way either. A later transfer into the file
removes it (`transfer/old-mark-refuses-a-renamed-sender`).

## Cost

A sender that has lost its state must name its folder as before once the whole file is written, and not only once it is committed. The Offer
has one more field. Each output keeps the attribute, which takes one more sync. Where the file system has no such attributes, or the output was
copied without them, only the size counts. A state from before senders stated a size counts as whole until its own sender has attached.

## Test

`Batches.test_next_sender_at_the_same_path_once_the_receivers_state_was_restored`, `test_next_sender_after_a_restore_from_before_the_source_shrank` and
`test_new_state_folder_for_a_source_that_lacks_one_byte_resumes`, which failed before.

## Tried and failed

| Attempt | Why it lost |
| --- | --- |
| A hash of the size in the label | It missed a source that had grown (`transfer/restored-recv-takes-the-next-file-after-the-source-grew`). |
| A rounded size in the label | It refused a sender that was nearly done, in steps of 0.4% and of four millionths (`transfer/nearly-whole-copy-refuses-a-new-state-folder`, `transfer/copy-that-lacks-a-few-bytes-refuses-a-new-state-folder`). |
| Admitting a renamed sender only to a process that had heard the last one | It would refuse that sender after a plain kill of both ends. |
| Admitting a renamed sender to a whole output | It is then just what the next sender of an equal or grown file is. |
| The attribute alone | Many tools copy a file without it. |

If the output is restored with its state, nothing is left to tell by, which is the known issue of transfers that cannot be told apart.

The last tester found that a refused transfer still took the mark from a whole output if its first piece agreed. A refusal now puts the mark back
(`transfer/refused-transfer-takes-an-outputs-mark`, which failed before and runs in `make test`). A kill before the refusal still loses it.
