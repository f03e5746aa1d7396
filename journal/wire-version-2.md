# Wire version 2

Version 1 could not grow. Frames had no length, so an unknown one ended its packet. The first addition was hidden in a nonce field,
and a peer of another version got silence. Slots had one byte, which allowed 42 groups between two processes. Many paths needed a
timing for each batch, so the wire was cut once for that and for the work that is planned.

## Refusing another version

| option | verdict |
| --- | --- |
| Refuse any Hello of another version, with no tag | A listener would answer peers without the key, which it has never done. The dialler could only mention the refusal at its timeout. |
| **Fix the first 54 bytes and the tag for all versions** | Chosen. A refusal is genuine and fresh, so streams fail at once. |

That does nothing for the one mismatch that exists, since version 1 sends no refusal. It does answer its own Hellos, so a dialler
that hears nothing sends one now and then. Against the real 0.1 program, `send` named both versions after 0.8 s. A transfer that 0.1
had left at 13 of 30 MB then finished under 0.2, from the same state folders.

## Acks

An Ack used to name every range from the top down to its oldest news, in at most 32 ranges, and the listener remembered 128. Paths
that differ by 5 ms at 100 Gbit/s leave a thousand gaps. An Ack now names only the ranges that have grown lately, and the listener
remembers up to 2,048.

A timing was an arrival time and a hold time, about 8 bytes with its number. The Ack now gives its own time once, and each timing
is a hold, about 4 bytes. Headers and Acks take 5.3% of one stream's bytes at 1 Gbit/s and an MTU of 1,500. That holds only while
windows are large. One of a few packets asks for an Ack of each, and its flow probes between packets. These are the bytes of both
directions that are not payload, for flows that share one simulated link:

| link | 100 Mbit/s | 1 Gbit/s | 10 Gbit/s | 100 Gbit/s |
| --- | --- | --- | --- | --- |
| one flow | 5.8% | 5.3% | 4.4% | 4.2% |
| eight flows | 17% | 12% | 5.9% | 4.3% |

## A lost grant

A sender that has been told to wait sends nothing, so a lost grant cost it up to 200 ms. It could ask. But a thousand senders wait
about 100 ms for each turn of four batches, and even two questions in that time would double the replies of a receiver that is
already behind. So the listener repeats a grant, after 4 ms and then ever more rarely, until it hears from the sender. A sender with
nothing left says so once.

## Records

The sender kept a record for each packet. It now keeps one for each run of up to 64 packets of one message, with a bit for each.
Lost packets and awaited timings have lists of their own, so that no Ack walks past them. In one profile of a stream on loopback at
an MTU of 1,500, on a busy machine, the program's own code fell from 3,088 samples to 1,688.

The whole change, with 32 ports, the new law and one cipher, left the cost of a stream on loopback as it was. These are CPU seconds
for a GB at both ends together, as medians of four alternating runs of `datapath_bench throughput --only stream` on an idle EPYC.

| MTU | 1,500 | 9,000 | 65,535 |
| --- | --- | --- | --- |
| 20deb52 | 0.865 | 0.68 | 0.63 |
| e1939da | 0.845 | 0.68 | 0.635 |
