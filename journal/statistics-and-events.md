# Statistics described once, and events

## Statistics

C, Python, PyTorch and Prometheus each mapped the statistics by hand. They had drifted: a stream's stall cause and what its ends wait
for were in C++ only, and `routers` in C++ and C only.

`src/base/fields.cpp` now describes each field once, as a tree of named values, and the four walk that tree. A `static_assert` counts
each struct's members, so a field that is not described does not compile. Python's dataclasses are still declared by hand, since mypy
and editors need to read them, but they are built by keyword, so one that disagrees fails every call.

| option | why not |
| --- | --- |
| One macro list that also makes the structs | It is the only way to have one line for a field, but the public header would no longer read as C++. |
| JSON as the common form | C programs would need a parser, and an error would lose its type in Python. |
| Growing C's structs | Programs index the arrays of flows and streams, so those structs cannot grow. A parallel array for each release's new fields was tried for the paths, and would not have scaled. C has a lookup by name instead. |

A label named `policy` is a natural one for users to give, and release 0.1 allowed it. So the library's new labels give way to the
caller's instead of being reserved.

## Events

An operator could not see why a flow had slowed down or fallen silent. The usual answer is a trace call at each site, as in Homa's
time trace or qlog. That puts recording into the controller and the data path, which change most, and records each packet when the
question is about the last minutes.

`FlowMonitor` instead compares a flow's statistics with those of its last look. An ack costs a comparison of the time and of the guard's
state. A full look happens at most every 20 ms, or when the guard has changed. It has no timer, since acks, heartbeats and dials call it,
so it changes no schedule. The simulator does not start it. What this gives up is spells shorter than 20 ms, and the order of events
within one look. In a CPU profile of one bulk stream over loopback at an MTU of 1,500, its functions held under 0.05% of 58,000 samples.

- One ring would let the debug events of a few seconds push out the warning that matters, so there are two.
- Reporting each change in the number of slow paths gave one event at nearly every look on a busy host. A count is now reported
  only once it has held for half a second.
- The first test of a cut found no warning. A stalled stream leaves the burst's backlog, so "messages wait" has to be asked of the
  streams.
- Python's logger needs the interpreter, which network threads must never wait for. Passing events on at the end of each call would
  need no thread, but would say nothing while a program computes or sits in asyncio. So there is one daemon thread. It first took a
  signal that the program was waiting for with `sigwait`, and now starts with all signals blocked.

## Exports and layers

The shared library exported about 1,500 symbols, and now about 270. Hidden visibility with a marker on each public declaration is
the usual way, but the nested classes that hold implementations inherit their parent's marker. The version script is instead derived
from the public headers, and `tests/unit/layout` checks it in both directions.

Each module could have been given an include path with only its dependencies, by a tree of links. Compiler messages would then name
the links. A build step reads each folder's includes instead.

`Policy::mltcp` and `EndpointOptions::slow_motion` stay in the library although only the lab needs them. Release 0.1 documents the
first for PyTorch and C, and has the second in a public header. `base/random.h` stays because paths and dials use it.
