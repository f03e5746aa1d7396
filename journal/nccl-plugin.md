# The NCCL plugin

GPU jobs send through NCCL, so their traffic was outside turn-taking. NCCL's net plugins are the one place to carry it with no
change to a job. The tables were declared from NCCL's documentation, and every member's offset was compared once with the headers
of 2.28.

## One endpoint for each process and interface

The burst learner belongs to an endpoint, so all channels and communicators must share one. Bursts are learned and not declared,
since a plugin sees slices and a profiler sees buckets, and neither sees the iteration. The plugin has no striping of its own,
since more threads belong below the stream interface, where they keep one window and one bid.

## Keys

NCCL has no channel before the listener's handle, and an endpoint had one key.

| option | why not |
| --- | --- |
| Require a key file | Users would have something to configure. |
| Derive a key from `commId` | NCCL logs it, and version 8 lacks it. |
| A sending endpoint for each peer's key | It splits the burst. |
| Only a P-256 share in the handle | A share and an address fit, but the listener could not tell its sender from a stranger. |

So the handle holds the listener's key, `SenderOptions::peer_key` dials with it, and that handshake adds a P-256 exchange after the
cookie. Handshakes under a job's key are unchanged, and pay nothing.

The exchange first cost 7.4 ms for a peer with traffic both ways, all on the network thread. The guess was that the multiplication
was slow, but it takes Libgcrypt 0.54 ms. Drawing a key takes 3.2 ms.

| option | ms a peer | verdict |
| --- | --- | --- |
| A key for each session | 7.4 | A thousand peers would hold the endpoint up for 7 s. |
| **A key for each endpoint, and one agreement for each peer's share** | **0.54** | Chosen. Nonces still make each session's secret its own. The key is never stored, and a rank's sessions last as long as its endpoint anyway. |
| Nettle's P-256 for each session | 0.3 (0.04 to draw, 0.11 to multiply) | It would add three libraries to the packages. |
| X25519 in Libgcrypt for each session | 0.7 (0.18 a step) | It is not approved in FIPS mode. |
| Agreeing on another thread | not built | Greetings would have to be parked and resumed, to save half a millisecond once. |

## When a send is done

Copying a slice and calling it done would lift NCCL's cap on bytes in flight, and hide a round trip. But a process that then ends
with `_exit`, as Python's worker processes do, would lose data that NCCL believed sent. A kernel's TCP has no such problem, since
it outlives the process. So a send is done when the receiver has committed it, and the only thing that an exit can lose is the
receiver's last acknowledgement. Three rules cover that:

- A receive is done only after its acknowledgement has left.
- A closed receiver stays until its sender closes, or for 2 s after its last slice. Only an endpoint's last close waits for that,
  since ranks in a ring that each waited at every close would all wait the full time.
- An exit handler waits in the same way.

That was not enough. A rank's GPU finishes a collective once its own result is whole, whether or not its last sends are done. The
rank may then abort or exit with a slice that was lost on the way. So deregistering, closing and exiting now wait for sends, until
2 s have passed without progress. A job that has hung for longer than that aborts at once.

The receiver may be slower still, as when a broadcast's root exits before another rank has begun. A kernel would keep the bytes for it.
So the plugin takes each slice from its stream on arrival, and keeps it even if the stream then fails. It commits the slice only once
NCCL has a receive for it, which keeps the sender from running ahead.

## Things that reading NCCL's proxy changed

- NCCL deregisters a connection's buffers, frees them, and only then closes it. After an abort, the endpoint's thread could write
  to freed memory in between. So deregistering a region with requests under way fails the connection before it returns.
- The first plan had `connect` succeed at once, since streams take sends before they open. With UDP blocked, every rank would then
  wait in `accept` for ever, and nobody would test a request. So `connect` waits for the answer, and can fail.
- **Receiving in place gave wrong data under the LL protocols.** There the GPU does not wait for the request. It polls the buffer, in
  which every 4 bytes of data are followed by a flag. TCP fills a buffer in order, but our packets land in any order, and one may begin
  between data and its flag. With 10% loss, a thread that plays the GPU took up to hundreds of stale words in one slice of 64 KB.
  Packets are also decrypted into place before their tag is checked. So such slices now gather elsewhere, and `test` copies them in
  ascending words. Version 11 marks them by its optional completion, but version 8 does not, and a setting turns the mark off. NCCL
  2.21 to 2.30 all register the Simple protocol's buffer last, so every other region is staged too. Staging everything would need no
  such knowledge, but would copy all bulk data on the proxy's thread.
- NCCL pairs devices freely, so a device may be told to dial another's subnet. Its own sockets then take the address of the outgoing
  interface. Ours kept the device's, and a strict reverse-path filter dropped every packet. Now the outgoing interface's device dials.
- NCCL 2.28 and 2.29 erase a plugin's name when they unload it. They read the setting that prevents this before they load the plugin,
  so only the wheel and the user can set it.
- Nothing was needed for the rest. With `maxRecvs` of 1 NCCL never groups receives, and it flushes only GPU memory. It checks
  `makeVDevice`, `setNetAttr` and `irecvConsumed` for null, retries a null request, and may pass `test` no place for sizes.

## Naming a dead peer

Only a host's "port unreachable" tells a death from a pause within 2 s, and only a sender provokes it. In a ring, the rank after a
dead one only receives from it. So a sender's first message gives its listening address, host name and process, and a receiver that
stalls dials that address. Both ends name a killed peer about 0.9 s later.

A host that dies says nothing. Its kernel could be asked over TCP, which would tell it from a paused process, but not from a link that
is down for two seconds. NCCL's sockets survive such a cut, so failing on it would lose jobs that run today. The plugin therefore
names a silent peer in a warning after 1.5 s, and fails only at `TAKETURNS_SILENCE`.

## Thousands of connections

4,000 connections in one process passed, but under the thread sanitizer they made no progress in ten minutes. Each stream has five
heartbeats a second, and the slowed thread fell behind until streams stalled. The first guess was the plugin's own response, a timer
and a probe for each silent connection. One timer for all and one probe for each peer did not end the collapse. Slow heartbeats for
connections past the 512th did, but those took over 2 s to notice a death. A listener does not know its peer, so it could not keep
one quick connection for each.

Now all connections have slow heartbeats, and one empty stream for each peer and direction has quick ones. It lasts as long as the
endpoint, since closing it with the last connection would race with the next one's opening. The last of 1,200 connections names a
killed peer as soon as the first.

## Who serves the transport

The plugin first had an event loop on a thread of its own, and each request crossed to it and back. Now the proxy polls an `Endpoint`
inside `test`, which frees a core. These are medians for 4 KB each way on a busy machine, where TCP took 13 to 16 µs.

| step | µs |
| --- | --- |
| A thread of its own (on a quiet machine) | 34 |
| The proxy polls | 28 to 33 |
| A posted buffer that the window covers sends no packet, and the stand-in posts receives first, as NCCL does | 26 to 29 |

The last two gain little apart. Without the first, each receive cost a packet. Without the second, the slice came before its
receive, and its ack and its commit left in two packets. What remains above TCP is that one packet. Copying small sends and calling
them done would hide it, but a process that ends with `_exit` could then lose them.

Polling first halved the bulk rate, to about 5 Gbit/s. One pass over bulk data outlasted the half millisecond after which the
endpoint's thread takes over, so the two threads fought for the lock. That thread now waits for as long as a poll is under way.

With one lane, the cipher takes 40% of the time and the kernel 45%. A page pool of 32 MB, of 8 MB or none gave 10.6, 10.3 and
10.3 Gbit/s on a busy machine, where TCP gave 12.1.

On a machine with nothing else to do, at commit 986b03d, 100 MB took 13.1 Gbit/s on one lane, 25.9 on four and 14.1 over TCP. Lanes
then idled while the proxy ran tasks itself, and on a busy machine four lanes sometimes gave no more than one. Six queued tasks for each
lane in place of three added a tenth. With that and the later work on lanes, such as keeping them off each other's cores, four gave 42.

## Sharing, run by run

A cell is how much longer an iteration of four jobs takes than alone. The time alone is a mean of only 12 iterations, so a cell is
uncertain by about half a point. CUBIC lost 29%, 41% and 30% on the idle machine.

| commit and machine | one burst | four buckets | 0.5 ms in flight |
| --- | --- | --- | --- |
| 3694d2f, idle | -1.2%, -0.2%, -0.1% | 5.0%, 5.9%, 8.3% | 0.2%, 0.8%, 2.2% |
| 6e88fde, a load of 4 to 8 on 32 cores | -0.9%, -0.5% | 7.1%, 9.9% | 0.7%, 1.4% |
| various, a load of 18 to 31 | -0.6%, 0.4% | 7.2%, 10.7% | 0.5%, 2.5%, 4.8%, 5.2%, 8.1% |

## Finding it in a wheel

A wheel's folder is not on the library path, and NCCL falls back to its sockets without a word. The loader first matches a name
against loaded libraries, so the wheel loads the plugin from a `.pth` file when `NCCL_NET_PLUGIN` names it. PyTorch's entry point
would have served PyTorch alone.

## What the first measurements showed

With no rate stated, four jobs behind interfaces ten times faster than their link did no better than under `fair` (412 ms an
iteration against 414). The first suspects were the plugin's: the learner, and many paths. But the log showed the exact burst size,
one path changed nothing, and stating the rate gave 328 ms. The fault was in the control law, whose measure of the path's rate was
ten times too high behind a token bucket. With that mended, the jobs took 321 ms with no rate stated.
