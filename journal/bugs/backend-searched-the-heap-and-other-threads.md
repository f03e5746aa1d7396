# The PyTorch backend searched the heap and other threads' frames

## Found by

The stress tests of release 0.5, and reading other projects' reports.

## How it showed

After a shrink, every survivor failed if its wrapper was a subclass of DDP with a `__getattr__`, had another module object, or had been frozen by `gc.freeze()`
(`torch/recipe-cannot-rebuild-a-forwarding-wrapper`, `torch/old-wrapper-of-another-module-fails-the-survivors`, `torch/frozen-wrapper-ends-the-job-after-a-shrink`).
`sys._current_frames()` can deadlock Python 3.11. `sys.last_value` cut the exit of a program short that had only printed an exception.

## Cause

Each place looked for a fact that it could have been told.

## Fix

| Fact | Was | Is |
| --- | --- | --- |
| Which wrappers exist | `gc.get_referrers` | Each is noted when it is made or unpickled. A new one detaches those of destroyed groups with which it shares a parameter. |
| Which caches hold old meshes | The same | Those that DTensor's modules and this thread name. The others cannot hit, since specs of two generations differ. |
| Whether the main thread is deaf to Ctrl-C | Its frame, twice | A backward pass that has made a call holds a token among its final callbacks, and so does a wait for a future. |
| Whether a `SystemExit` ends the program | The main thread's outermost code | The frame that it leaves has no caller. |
| Whether another exception has | `sys.last_value` exists | Its traceback begins at a module's frame that has no caller, and there is no prompt. |

## Cost

The constructor of DDP is wrapped from the first group on. Ctrl-C no longer ends a wait for a future that only C++ makes outside `backward()`.

## Test

`test_a_wrapper_from_before_a_change_does_not_disturb_its_successor`, `test_an_exception_that_was_only_printed_does_not_cut_the_exit_short`, `test_ctrl_c_ends_pytorch_s_own_waits_after_an_event_loop` and `test_patches.py`.

## Tried and failed

Dropped on paper: removing the hooks during the change. A program that then calls `_update_process_group`, or uses the old wrapper by mistake, would train without sums and with no error. A detached wrapper now raises for the same reason.

Also on paper: asking the main thread by `Py_AddPendingCall` whether it has run. One that has caught its `KeyboardInterrupt` and sleeps would look deaf, and adding the call within the signal handler takes a lock.
