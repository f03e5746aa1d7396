# What `send` may call success

## A finished state and another receiver

A sender that has saved the stream's end finishes without its peer, since the peer may have left for good. The saved state
named no peer, so `send` exited 0 toward a second, empty receiver that started 2 s late.

| option | verdict |
| --- | --- |
| Always wait for the receiver | A sender that is killed just after the end could never succeed again. |
| Put the peer in the cursor file | It changes the stored format, and the library's streams are rightly known by name alone, wherever the peer moves. |
| Wipe the state when `--to` changes | A mistyped address would destroy the proof for the right one. |
| **A list of receivers beside the cursor** | Chosen. Toward an unlisted one the stream opens at its start, so it must be answered. |

The name is listed before the end is saved, so no crash separates the two. It is removed when that receiver turns out to have
lost the file. A state from release 0.1 lists nobody. Trusting it would keep the wrong answer, so it has to hear the receiver once.

## A file that changes

A write to a mapped page that is already dirty moves none of a file's times. A checkpoint that was rewritten that way arrived
half old and half new, and both ends exited 0.

| option | verdict |
| --- | --- |
| Sync the source first, which makes the next write fault | It does nothing on tmpfs, and times are coarse. |
| A read lease, which fails while anyone can write | Only the owner may take one, and network file systems refuse. |
| **Read the file again at the end** | Chosen. If both passes give one digest, the file held those bytes between them, unless it was changed and changed back. |

The output had the same hole, and a race besides: a stranger's write between our write and our next look at the times passed for
our own. So `recv` reads its file again too. The two passes come one after the other. On a busy machine, 5 GB from the page cache
took 8.4, 5.9 and 7.6 s, against 14.1, 4.7 and 5.8 s for release 0.1 in turn with it. The first pair is the disk's noise, and the others suggest 30% more.
