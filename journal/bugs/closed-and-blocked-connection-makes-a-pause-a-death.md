# A closed and blocked connection makes a pause a death

This is not fixed.

## Found by

A review of the threat model.

## How it shows

A box on the path closes a plain connection and drops new dials, while a rank is paused for 3 s. The group gives that rank up after 0.6 s, and not after its silence of 60 s.

## Why it stays

A process that is killed behind NAT or a firewall leaves the same trace: a close that nothing signs, a dial without an answer, and silence. A dead process cannot sign anything, and NAT breaks the kernel's signature.
So no key can tell the two apart, and one of them must lose.

| Option | Verdict |
| --- | --- |
| Count only a refused dial | The box can refuse as easily as it drops, and a rank that can only dial out never refuses. |
| Count no plain close, by default | Every death through NAT would show after 60 s, against the promise of about 2 s (`groups/killed-rank-behind-nat-shows-only-after-the-silence`). The box could still fail the group, by dropping its packets for that long. |
| **As it is** | It only makes a failure come earlier. It frees no vote, so it cannot split a job or change a result. |

## Test

`membership/closed-and-blocked-connection-makes-a-pause-a-death` is an expected failure.
