# A handler waits for pending calls, or is put off

[Moving a collective to copies](detours-for-collectives.md) let a handler run beside it. The handler then saw part of a gather, lost its writes, and could free the memory to which the call came back.
Each cure had been another rule. So a handler now runs only while no collective is pending, and no callback is running.

## Options

| Design | Verdict |
| --- | --- |
| Stand still until the calls end, or the group times out | A signal then fails a program whose late rank waits for this rank's next message. |
| Go on at once, and run the handler when nothing is pending | Overlapping calls starve it. It also loses its place among the program's calls, which [broke four programs before](holding-handlers.md). |
| Stand still for a while, then go on, and try again when the call ends | Chosen |

- The first stand lasts 5 s, so a rank that is merely slow costs the handler no place. No stand goes beyond a third of a timeout.
- After a stand in vain, the program goes on for as long, and until the calls that it stood for have ended. So a call that stands for ever costs one stand, and signals can at most halve the program's speed.
- The next stand is twice as long, which ends any overlap that can be ended. It also holds the futures of the collectives that callbacks start, which cuts an endless chain.
- Other threads' next collectives wait during the stand and the handler, for as long. A handler may join a thread that communicates, so that cannot be endless.
- The task that was in the way sends SIGURG as it finishes. A pending call of Python's would not end a sleep, the program's own signal would look like a second one, and a real-time signal kills a process whose handlers are reset.

A handler that is put off is a signal that has come later, which any signal may. But two ranks that raise one on the same line count on its place. So it still runs before the group's next blocking
collective, which would have waited anyway. If an asynchronous one passes it, its own collectives carry a label, and fail the group. The passing call may by then have met another rank's handler.

## What stays

| One program | Its twin, with the same calls so far | What happens |
| --- | --- | --- |
| Each rank's handler saves its part of one checkpoint. One signal comes before a sum, and the other after it. | Each saves a file of its own. | They see different states. No rank knows of another's signal. |
| A handler reads a tensor for over 5 s, while another thread wants to sum it. | It joins that thread. | The sum begins. |
| A handler only sets a flag, beside a collective that stands until the job's end. | It saves that tensor. | It does not run, and a warning says why. This worked before. |
| A handler waits by an `Event` for the callback of an `irecv`. | It reads that tensor. | It hangs. |
| Another thread has loaded the backend while the main one is in one wait, and the late rank needs the main thread. | That rank is only slow. | The first handler has begun before it can be wrapped, so it stands until the timeout. |

## Wrong guesses

- The deletion was to shrink the backend. The detours of collectives were about 200 lines there, and putting off took as many. The library lost the rest.
- Waiting for pending sends too seemed safe, and [hung a right program](bugs/handler-spoiled-a-pending-send.md).
- A tester found eight faults in the first version, most of them [in the putting off itself](bugs/putting-handlers-off-broke-right-programs.md).
