# A first large message hid a cut

**The symptom.** `independent.c-partitions` failed once on busy cores. Its cut still lets a rank dial out, and both ranks waited for their whole timeout of 8 s, where one should be named after the silence of 3 s.
In 288 more groups of two, two named the right rank in other words than the check's. Before held messages got a stream of their own, none of 307 did either.

**The cause.** A stream that was still opening counted as blocked only if the opposite stream had opened, since its peer might not have made the call yet. The data of a large or held message has a stream of its own, which opens at its first use.
If the cut fell between the request and that opening, no other stream had anything to send.

**The fix.** Such a stream opens only when the peer has asked for the data, so it is judged as an open one from the start.

**The test.** `Firewalls.ThatCloseBeforeAFirstLargeMessage*` gives no error after 4 s without the fix. With it, 746 more groups of two passed the check.
