# Forked children

The docs said that a child must not use or destroy an inherited endpoint. A Python child cannot obey that: `sys.exit()`
destroys everything. Tried with one stream open, the child hung. With a group too, it crashed, after it had released the
parent's lock on the state folder. It could also have sealed packets with numbers that the parent was about to use.

| option | verdict |
| --- | --- |
| A check in each binding, as the PyTorch backend had | Three copies, and C++ programs would still be exposed. |
| `getpid()` in every call | A system call on the path of each small send. |
| **A count of forks, kept by `pthread_atfork`** | Chosen. A call compares two numbers. The child leaks its copy. |
| **Also closing the sockets in the child** | Added once a data loader's worker was found to hide its parent's death for the whole timeout. It takes a list of endpoints, with a lock held across every fork. A long-lived child still keeps the state folder's lock if the parent is killed. |

`EventLoop` has no such check. It runs on the caller's thread, so a program may take one into a child on purpose.
