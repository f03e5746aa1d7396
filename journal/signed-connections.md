# Signed connections

## The problem

A minority may go on after a crash only if the dead ranks cannot have voted first. The evidence was a TCP close with no warning before it. But a proxy or a stranger
could make that close, and [both sides of a partition went on](bugs/anybodys-close-frees-a-vote.md).

## Options

| Option | Verdict |
| --- | --- |
| A plain majority everywhere | Safe and simplest, but one of two ranks could no longer outlive the other. |
| Comparing both ends' views of the addresses | A proxy that keeps addresses defeats it, and so does a forged segment. |
| Signed connections only | A death behind NAT, or on a kernel in FIPS mode, would take `silence`. |
| Signing a connection after its greetings | Not built. Each end drops the other's segments until both have the key, so one lost greeting stalls it. |
| A second port for signed connections | Not built. It could take another endpoint's only port of a range. |
| **Two listeners on one port** | Chosen. A BPF program of eight steps steers signed dials to the second. A plain dial follows a signed one after 0.1 s. |

Only a signed close frees a vote. A plain one reports a death once a new dial has failed.

Linux turns timestamps off on a signed connection, so a pair of ports in `TIME_WAIT` cannot be dialled again for a minute. A dial from the listening port is therefore
plain, and a range of one port needs a plain majority.

## A refused dial

A proxy that ends closes its connections and refuses the next dial, just as a dead peer's host does. At first every connection with translated addresses then also
needed ICMP to report the UDP port closed. That lost deaths through NAT (`groups/killed-rank-behind-nat-shows-only-after-the-silence`,
`nccl/nccl-death-behind-nat-shows-only-after-the-silence`). NAT passes on the timestamp of a dial, and a proxy makes its own, so the greetings now compare that.
A refusal is doubted only after a proxy. A wrong guess here fails a group or delays a report, and never touches the quorum.

## The enumeration

At each step one of three ranks hears another, withdraws, believes a death or sees a signed close, and takes any others for lost. Messages carry the sender's present
knowledge, and only the random search delays them. No state had two decisions.

| Rounds | False deaths | States |
| --- | --- | --- |
| 1 | 2 | 623,105 |
| 2 | 0 | 1,103,793 |
| 2 | 1 | 4,925,408 |
