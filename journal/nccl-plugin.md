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

## When a send is done

Copying a slice and calling it done would lift NCCL's cap on bytes in flight, and hide a round trip. But a process that then ends
with `_exit`, as Python's worker processes do, would lose data that NCCL believed sent. A kernel's TCP has no such problem, since
it outlives the process. So a send is done when the receiver has committed it, and the only thing that an exit can lose is the
receiver's last acknowledgement. Three rules cover that:

- A receive is done only after its acknowledgement has left.
- A closed receiver stays until its sender closes, or for 2 s after its last slice. Only an endpoint's last close waits for that,
  since ranks in a ring that each waited at every close would all wait the full time.
- An exit handler waits in the same way.

## Things that reading NCCL's proxy changed

- NCCL deregisters a connection's buffers, frees them, and only then closes it. After an abort, the endpoint's thread could write
  to freed memory in between. So deregistering a region with requests under way fails the connection before it returns.
- The first plan had `connect` succeed at once, since streams take sends before they open. With UDP blocked, every rank would then
  wait in `accept` for ever, and nobody would test a request. So `connect` waits for the answer, and can fail.

## Naming a dead peer

Only a host's "port unreachable" tells a death from a pause within 2 s, and only a sender provokes it. In a ring, the rank after a
dead one only receives from it. So a sender's first message gives its listening address, host name and process, and a receiver that
stalls dials that address. Both ends name a killed peer about 0.9 s later.

## Thousands of connections

4,000 connections in one process passed, but under the thread sanitizer they made no progress in ten minutes. Each stream has five
heartbeats a second, and the slowed thread fell behind until streams stalled. The first guess was the plugin's own response, a timer
and a probe for each silent connection. One timer for all and one probe for each peer were kept, but did not end the collapse. Slow
heartbeats for connections past the 512th did: the test then took 17 to 26 s under the sanitizer, and 1.1 s without, down from
about 3. The price is that those connections take over 2 s to notice a death.

## Finding it in a wheel

A wheel's folder is not on the library path, and NCCL falls back to its sockets without a word. The loader first matches a name
against loaded libraries, so the wheel loads the plugin from a `.pth` file when `NCCL_NET_PLUGIN` names it. PyTorch's entry point
would have served PyTorch alone.

## What the first measurements showed

With no rate stated, four jobs behind interfaces ten times faster than their link did no better than under `fair` (412 ms an
iteration against 414). The first suspects were the plugin's: the learner, and many paths. But the log showed the exact burst size,
one path changed nothing, and stating the rate gave 328 ms. The fault was in the control law, whose measure of the path's rate was
ten times too high behind a token bucket. With that mended, the jobs took 321 ms with no rate stated.
