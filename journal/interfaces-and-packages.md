# The Python interface and the wheel

## Who may touch a buffer after `send()` returns

A sender keeps a message until the receiver commits it, so a send without a copy reads the caller's memory after the call has
returned. Python programs reuse arrays freely: `array[:] = ...; send(array)` in a loop would deliver wrong bytes, sealed and
with no error.

| option | safe by default | copies | cost |
| --- | --- | --- | --- |
| never copy | no | none | silent corruption in the most natural loop |
| block until acknowledged | yes | none | one message in flight; one thread cannot play both ends; after a timeout the message is still queued, so the danger returns |
| copy whatever can change, unless `copy=False` | yes | one, unless asked | nothing measurable up to 1 MiB; 501 ms against 144 ms at 512 MiB |

The third was chosen, and the first is one keyword away. `bytes` cannot change, so they are never copied. A read-only
`memoryview` is copied unless it is of `bytes`, because what lies under it may be writable. Receiving and collectives never
copy.

A default that is both safe and free of copies was sought a second time. The documented contract lets a program change the
buffer as soon as `send` returns, so the bytes must by then be acknowledged, copied or write-protected. Protecting pages
needs a process-wide fault handler, and makes a `readinto()` on the buffer fail. Taking over an object that has one
reference depends on the interpreter's version, and misses the usual reused array. So the copy stays. Most of its cost was
page faults: in huge pages, 512 MiB takes 223 ms, not 501.

## Letting go of a buffer without the GIL

The transport drops a payload's owner on a network thread, with its lock held. Taking the GIL there can deadlock against a
Python thread that is calling in, and would make acknowledgements wait for the interpreter's 5 ms switch interval: half the
default queue budget, read by the peer as congestion. So a dropped buffer goes on a list that the next call from Python
empties. The price is that a buffer can stay referenced until then. `Py_AddPendingCall` would shorten that, but is not safe
from a thread that outlives the interpreter.

## Ctrl-C

A C signal handler that cancels the wait would be prompt, but `signal.signal()` replaces it, and a Python handler that returns
should let the call go on. Waiting in 50 ms slices has neither fault. The obvious form, calling `receive_into()` again after
each slice, is quadratic: every deadline takes the buffer back and copies out what has arrived. The binding posts the buffer
once and withdraws it only when it gives up, which is why `Receiver::withdraw()` is public.

## A copy that was not in the bindings

`bench/interfaces/compare.py` was written to catch copies in C and Python, and showed none. It did show all three languages
peaking at 1,547 MiB for a 512 MiB message between two buffers. With the default window, a message's first packet usually
beats `receive_into()`. The transport then allocated the whole message, and copied it at the end. Posting a buffer now moves
what has arrived and goes on in place, and the peak is 1,068 MiB.

## Building the wheel

The first builder was 130 lines of our own, so that pip had nothing to download. It had to know wheel tags, records and metadata,
which is plumbing, so scikit-build-core replaced it. Debian 12 does not package that, so `make package` fetches a copy once if the
interpreter has none. The price is that `pip install` from the source needs an index, or `--no-build-isolation`.

The wheel holds the shared library and its headers rather than one static module, so that the PyTorch backend links to the same code.
Built beside PyTorch, it holds the compiled backend too. One Python function compiles it for both the wheel and the cache; a CMake
target would have been a second copy of the flags, and PyTorch's CMake package looks for CUDA.

The README's install failed in an active conda environment, which CI never activated. There were two causes.

- CMake searches the prefixes on `PATH`, and found conda's fmt. Adding the missing include would have made it compile, but the
  Debian package would then have needed conda's libraries. The search now leaves `PATH` out.
- `import taketurns; import torch` loaded the system's libstdc++ first, which is too old for conda's PyTorch. Conda's interpreter
  names its own library folder in an RPATH, which applies to every module unless that module has a RUNPATH, as ours did. It now has
  an RPATH. Linking libstdc++ statically would also work, but exceptions and strings cross from the library to the backend.

A file in the compile cache has its checksum in its name, since loading a truncated library can raise SIGBUS instead of an error.

Building in an empty Debian root found what no test here had: the library's target was named `taketurns`, like the program's
file, so Ninja built the program in its place. Every developer's folder already held the library. CI now makes the packages
first, from a clean folder.

## Wrong argument types

With pybind11 3.1.0, `open_receiver("x", timeout=None)` was a segmentation fault, and with 3.0.4 it was not. The only methods that
crashed were those with `keep_alive<0, 1>`, which names the result, and a call whose arguments do not convert has none. They now tie
the stream to its endpoint themselves. A test that gives every argument of every method a dozen wrong values also found that
`prometheus` raised `RuntimeError` for labels that were not strings.
