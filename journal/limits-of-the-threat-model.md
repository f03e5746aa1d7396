# Three limits of the threat model

The manual admits three weaknesses. Each was judged by one question: under default settings, can someone who lacks the key and
the user's account read or change data? The code was read for this, and no attack was played.

| Weakness | What an attacker needs | Verdict |
| --- | --- | --- |
| Only NCCL has forward secrecy, and keys are neither locked in memory nor wiped. | The key file, the process's memory or the swap device | No hole. Each takes the user's account or root, who could read the data itself. [An exchange in each session](users-key.md#forward-secrecy-stays-where-it-was-promised) would stall a large job's first all-to-all for 2 s. |
| PyTorch's store and NCCL's bootstrap accept anyone. | To reach their port | They belong to PyTorch and NCCL, and a job over Gloo or sockets fails in the same way. Reading them gives no key, and writing them admits no process that lacks one. |
| State files are not authenticated, and a digest reveals a message of a few bytes. | To read or write the state folder | No hole. A new folder has mode 700 and its files 600, whatever the umask. A tag would not help in a folder that the user has opened to others, since they could still put back an old file, and it would stop streams from resuming under a new key. |

That verdict on the store was too kind: a writer of two stores could join the ranks of two jobs under one user's key. That is
[now refused](bugs/copied-entries-joined-two-jobs.md) wherever the ranks can tell their stores apart.

The digest detects only accidents, which is enough, since only a holder of the key can send a byte.

A key file that all can read draws a warning and is not refused. The default one is never made so, and Kubernetes mounts secrets with that
mode inside a pod that has no other user.

One hole was found, and [is fixed](bugs/fallback-key-changes.md): another user could change which key a process got.
