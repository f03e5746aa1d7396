# Waiting on many streams

An operator's trial found that C and Python could not join an event loop. With `asyncio.to_thread` and 64 receivers the thread pool
filled, and a waiting message went unseen. After `asyncio.wait_for` timed out, the abandoned `receive` went on in its thread and
swallowed the next message, which the next commit then acknowledged. In C++ an `on_change` with an eventfd worked, but every empty
poll threw.

These options were weighed by reasoning. Only the chosen one was built.

| option | why not |
| --- | --- |
| Completions: start a receive, and be called back with the message | The message has left the stream before the task wakes. A cancellation in between must put it back, which is the very fault again. |
| Only the endpoint's descriptor and `poll()` | It says that something happened, and not to which stream. A loop with 1,000 receivers would try them all after each packet. It is kept for a loop that wants to serve the network itself. |
| A descriptor for each stream | 1,000 receivers would pass the usual limit of 1,024 descriptors. |
| Edge-triggered "this stream has changed" | It is the least code, but a caller who does not drain a stream hangs, and a sender wakes at every ack. |
| Flags such as readable and writable | Room depends on the message's size, and an acknowledgement on the place. Flags would have to remember the last call that was refused. |
| **A watch for each blocking call**, level-triggered | Chosen. A watch is ready when its call would not block, and asks the same code in `stream_calls.cpp` that the call does. |

The selector is built as epoll is. A change to a stream puts its watches on a ready list, and `wait` checks only those again. So the
application's own calls pay nothing for it, and a wait costs nothing for idle streams. The list has its own mutex, so one selector
serves any number of endpoints. The price is a second wake-up, since a thread in `Selector::wait` does not serve the socket as a
blocked `receive` does.

The asyncio calls wait for readiness, and then take the message and return with no `await` in between. A cancellation can arrive
only at an `await`, so it finds nothing taken.

One run on a busy shared machine gave a median round trip of 246 µs between two asyncio tasks over loopback, and 262 µs with 1,000
other receivers waiting. Those idle receivers and their senders took 2.6% of a core.

## What was not obvious

- Giving every blocking stream an `on_change` would have set a timer for each message, even with no selector. A stream gets its
  observer only while it is watched.
- An endpoint that stops on an exception runs no more timers, so its streams tell their observers directly.
- Two conditions change by the clock alone: the queue limit that grows after a second, and the receive with a zero window that gives
  up. Those watches are checked every 200 ms.
- A coroutine whose calls never have to wait would starve the loop, and `wait_for` could never stop it. It yields after 1 ms.
