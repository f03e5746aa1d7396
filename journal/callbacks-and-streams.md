# A device's callback ends when its kernels have run

A call's results are in place for every stream once `wait()` returns. Its callbacks' results were not, and each way of waiting needed its own cure: works, barriers, polling, handlers, other threads and the relays of hooks.

| Design | Verdict |
| --- | --- |
| Each callback records an event, and each wait orders its stream after those | It never blocks the host. But every wait must know every event, a callback that runs at once has no task left, and a handler has no wait. |
| The callback's thread waits for its stream | Chosen. One place serves all waits, and `wait()` blocks the host already. |

A hook's callback now also waits for the kernels of the backward pass that were queued before it, on its own thread. That can delay the next bucket's callback. It has not been measured on a GPU.

## The tests' device

It ran each step 0.5 ms late, so a missing order showed only behind a slow kernel. Now a stream runs only as far as somebody has asked after it, or 2 s late. It can also fail any allocation, and refuse queries during a capture.

`ON_DEVICE=1` runs tests and scripts that were written for the CPU on it. That found [one wrong answer](bugs/earlier-message-overwrote-a-later-one.md).
