# One endpoint and a thousand peers

The target is 70% of the one-peer rate. All figures are for 1 GB at an MTU of 1,500 on loopback, on a busy machine.

## Sending to them

Round-robin by batch kept 55%. A quarter of the hub's time went to waking peers, one for each batch. A flow now keeps
its turn for up to four batches, if it and the NIC are ready at once, which happens only when the processor is the
limit. That kept 78 to 83%, and left simulated records unchanged. Urgent data got a line of its own at the same time,
since a round had become four times as long.

When flows began to learn their rate, that fell to 65%: a pacer near the real rate is never ready twice running, and
earns no credit while it waits in line. A line of more than 16 now gives each 100 us of lead, which brought back 77%.

## Receiving from them

A receiver divides its socket buffer among its senders. With 32 MB that kept 61 to 69%. With the 4 MB that an
unprivileged process got, each window was two packets, each batch one, and the rate fell to a fourteenth.

| attack | 32 MB buffer, Gbit/s | 4 MB | 208 KB |
| --- | --- | --- | --- |
| equal shares | 14.4 | 1.1 to 1.8 | 0.7 |
| a small window goes as one batch ([patch](alternatives/whole-window-batches.patch)) | 14.2 | 2.7 | |
| turns, miscounted | 14.1 to 15.8 | 9.4 to 13.6 | 3.6 to 4.9 |
| turns | 15.8 to 16.8 | 16.3 | 8.1 |
| equal shares of 64 MB or 128 MB | 15.6 to 15.8 | | |

One peer gave 23 to 25 in those runs, and 11 to 18 with 208 KB.

Turns were chosen: the receiver tells most senders to wait, with a window of zero, and gives a few at a time 256 KB. It
must not disturb the sharing of links, so it begins only with more than 16 senders, less than a batch of buffer for each,
and a receiver that is behind or handling over 25,000 batches a second. It needs no word from senders about demand. A
turn that is lost or unused is written off whenever the receiver has time to spare, and a sender whose turn was lost
hears a window again at its next heartbeat.

The first version looked like a success, at six times the old rate, until its retransmissions were counted: 150% of the
payload. Three guesses were wrong: that waking the peers was the cost (peers that never sleep gained 0.5 Gbit/s), that
the losses came from everyone starting at once, and that they were spurious. A trace of seventy batches showed turns
being used 200 ms after they had been written off. Each such use freed a place that it no longer held, so the number of
turns out only grew. With that mended, retransmissions are about 1% or less.

Two smaller guards came from the second guess, and stay because the sums demand them. An idle session is told only an
equal share among all sessions. And while a crowd is arriving, shares fall with the square of its count, since a half,
a third, a quarter and so on add up to seven buffers.

That kept 63 to 73% of the one-peer rate, and so missed the target more often than not. Each turn
cost a grant, a first packet that goes alone, and their acks. And the very first burst after a thousand handshakes
still overflowed the 32 MB buffer, and sent two thirds of its payload again.

## One ack a turn

A count of system calls showed 88,000 replies for 105,000 batches, and a third of the batches under 16 KB. On loopback
each reply wakes a thread, at the hub's expense. Turns ended once fewer than 512 senders were left, a turn was paced at
the sender's guess of its rate, and each of its batches was answered. On Zen 4, two runs each:

| attack | Gbit/s |
| --- | --- |
| as before | 15.5, 15.3 |
| turns whenever an equal share is under 256 KB | 16.6, 15.6 |
| and one ack a turn | 17.6, 17.1 |
| and a turn goes unpaced (chosen) | 17.9, 18.2 |
| the same with turns of 512 KB | 20.2, 15.6 |

Larger turns lost many more batches in the first burst after the handshakes. With the chosen ones, about 200 of 130,000
were lost in eight bursts.

Asking for fewer acks while the hub's own line is long ([patch](alternatives/one-ack-in-a-long-line.patch)) did nothing
for sending: 15.0 to 17.3 against 14.7 to 18.7. Data drew only 28,000 of its 50,000 replies, and the rest answered
heartbeats and probes. Heartbeats fall due together, and halve the rate for 25 ms in every 200. Sending each in its
flow's turn has not been tried.

## A barrier is no incast

The buffer was divided among all sessions that had sent anything within 20 to 40 ms. A barrier's hub hears from every rank, so in a ring of 50 it gave its
one real sender a fiftieth, and the lone ring ran at 1.839. A prototype left out batches that end in a packet under 256 bytes. That would still count small collectives,
and would miss a real batch with a short tail. So a session now counts once it has sent, within a period, a sixteenth of the window that it has while idle. The ring runs at 1.016,
and an incast of 300 is unchanged (1.102 against 1.101). Groups and the NCCL plugin use this same code. On the sending side, urgent messages never made a flow count as busy.
