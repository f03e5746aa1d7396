# Why this is its own transport over UDP

## The problem

Turn-taking needs three things from a transport: a sending rate that can change by 100:1 within a few round trips, a
one-way delay signal good to tens of microseconds, and knowledge of where the burst stands. The delivery promise adds a
fourth: a stream that outlives its connection, and an acknowledgement that means "committed", not "in a kernel buffer".

## Options

| option | for | against |
| --- | --- | --- |
| Kernel TCP with a congestion module, as MLTCP does | Fast, well tested | A module or BPF program needs root on every training host. Scaling Reno's increase realises a 4:1 weight as 1.15:1 within a burst (prototype study). No one-way delay at this resolution. Sealing needs TLS on top, and durable streams a second protocol on top of that |
| Kernel TCP, paced from user space with `SO_MAX_PACING_RATE` | No root | The kernel's controller still fills the buffer underneath, and `TCP_INFO` gives a smoothed round trip only. In a prototype, using the round trip instead of the one-way delay took four jobs from 263 to 308 ms an iteration once the way back was busy, and in a ring it always is |
| A QUIC library (ngtcp2 and msquic were the candidates) | Handshake, loss recovery and streams exist | Standard QUIC acks carry no arrival times. Streams die with the connection. We would replace the controller, the pacer and the ack format, wrap the streams, and keep TLS 1.3 certificates or PSK plumbing for a job that already shares a key. OpenSSL 3.0 seals a 1,400-byte packet in 972 ns against intel-ipsec-mb's 156. Skipping payload in a simulator of 3,000 workers would need hooks that these libraries do not have |
| Our own, over UDP | Exactly the signal and the semantics needed; one core under sockets and simulator; no root | Loss recovery, handshake and reassembly are ours to get right |

The first three were judged on paper and on the prototype studies, not built. Kernel TCP was later measured as a peer
on the same work: see [the results](../docs/results.md).

## Choices inside it

- **A session is one-way.** The dialler sends data, and the listener only replies. Two workers that talk both ways
  have two sessions. That removes simultaneous open, and gives each congestion controller one direction. The price is
  that acks never ride on data; acks of small messages are delayed instead, so a ping-pong still costs one packet each way.
- **No control frame is retransmitted.** Each states facts that can be repeated, and the sender asks until it has its
  answer. Loss recovery therefore deals with data fragments alone.
- **A data packet has a fixed 17-byte header**, in the clear but authenticated, that says where in which message it
  belongs. The receiver can thus decrypt straight into the application's buffer. With the tag, IP and UDP that is 61
  bytes, 4.2% of the payload at 1,500. A two-form header would have saved 3 bytes, or 0.05% of an iteration.
- **The full message number and the stream's binding are authenticated but not sent.** The first design sent 16 bits
  of the message number and trusted them, so a packet held up for 65,536 messages would have landed in the wrong one.
  Now it fails to open. This also replaced a rule about packet numbers that guarded reused stream slots.
- **Both ends compute the running digest.** The first design had the sender put it in a message's last packet. In
  the clear that leaks a checksum of the plaintext. Sealed, it needs a copy or a packet of its own. Computing it twice
  costs about 60 ns a packet on durable streams, and makes it an end-to-end check as well.
