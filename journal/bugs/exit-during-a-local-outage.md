# Three faults around a rank's exit

## Last words that never left the host

A rank's own firewall dropped its output for 6 s. It finished its call and called `_exit()`, and its peer failed after the silence. A cut of 15 s elsewhere on the path did no harm.
Data that has never been sent is retried by TCP's probe timer, and Linux aborts an ended process's socket once that timer has backed off to its limit. Lines had lowered that limit to 1 s.

A higher limit for all lines would delay the words after an ordinary cut. So it is raised, to 13 s, only while the host is refusing this process's datagrams, and before the call is reported done.
The witness's own connection still dies, so a send now reads its peer's words when the line closes, and not only once the death is known.
What remains is a last packet that is lost on the path, followed by a refusal that begins before the exit.

## A silence that was counted late

A distant neighbour is seldom probed, so its silence is counted from the first unanswered probe. A rank that lacked only such a peer's last acknowledgement, and missed the others' notice too, went on waiting for
up to a second after the silence, which is until its timeout. Others have probed a peer that is lost, so its silence now counts from when it was last reached.

## An abort as Python ended

One PyTorch test ended with "terminate called without an active exception". With the other threads at idle priority it did so in 5 of 60 runs, always on Gloo's thread, which freed a tensor after Python had begun to end.
A program with Gloo alone did so in 57 of 100. Putting that thread to sleep, as the backend does for its own, could hang Gloo's destructor. The tests now destroy their Gloo groups, which gave 0 of 150.
