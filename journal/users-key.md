# Every job has a secret

## The problem

Without a key file, NCCL's handle held the listener's key, and PyTorch gave the job's key to whoever wrote a rank's entry in the
store. `nccl-handle-holds-the-key` delivered an outsider's bytes in every run. [No rule can tell such a stranger from a
rank](bugs/nccl-handle-holds-the-key.md) without a secret from outside, and demanding a key file would have stopped every job that
followed the manual.

## Finding the secret

`find_user_key` makes a private file at first use, so one machine and shared homes still need no setup.

| Way to make it | Why not, or why |
| --- | --- |
| Under a file lock | Some homes have no locks. |
| `O_EXCL`, then write | Others see an empty file, and a crash or a full quota leaves it for good. |
| Write a draft, then `rename` | A late rank replaces the key that an early one has read. |
| **Write a draft, then `link`** | The name appears once, with whole contents. NFS has this. `RENAME_NOREPLACE` serves where hard links do not. |

Only the last was built. With 48 processes at once, all got one key: in a plain home, with `link` made to fail, in a full home, with no
home, and with another user's folder, link and pipe at the first three names in `/tmp`. No real NFS server was at hand.

The first version went on to `/tmp` whenever the file could not be opened. A key with mode 000 then showed as a mismatch that named
the wrong file. It is now an error. `TMPDIR` comes last, since ranks of one job may each have their own.

## Telling that keys differ

A responder never answers a Hello with a wrong tag, so the transport could only say so after `silence`. The setup traffic therefore
carries a tag. NCCL's covers the whole handle, in the place of the key. A rank that only listens for a stranger hears nothing, but
NCCL's rings make some rank of each host connect. PyTorch's rank 0 waits a second before it raises, since the store may end with it.

## Forward secrecy stays where it was promised

The first plan was to delete P-256 and `peer_key`, about 200 lines. An exchange takes 0.7 ms, once for each peer, so users would
gain nothing that they could notice. They would lose a promise just as it begins to matter, since the secret now lives for years in
a home folder and its backups. The plugin also needs `peer_key` to keep jobs apart: NCCL gives it nothing that all ranks of a launch
share, so each endpoint draws its own nonce.

PyTorch never had that promise, but its default key did vanish with the job. Now the user's key, with a recording of the store's
traffic, decrypts a past job. An exchange in each of its sessions would block the endpoint for 2 s in a first all-to-all of 3,000 ranks,
by the figure above, so it was not added. A faster curve would change that.

## Libraries

| Part | Before | Now |
| --- | --- | --- |
| HMAC of a Hello, in three alternating runs on a busy machine | Two calls of Libgcrypt's hash: 0.32 to 0.36 us | Mbed TLS: 1.44 to 1.56 us |
| Comparing tags | A loop | Mbed TLS |

So a forged Hello costs four times as much to reject, and HMAC can now fail for lack of memory. Data packets use none. Libgcrypt's own
HMAC would end the process in that case.

libmnl was not taken for netlink. Debian has it only as a shared library and conda-forge not at all, so the plugin could never be
one file, and it would replace about 30 lines.

## Pods' links

Leaving out link-local addresses is not enough, since some network plugins give pods' links or their tunnels an IPv4 address with no
subnet, and others a bridge. Leaving out every veth fails inside a pod, and leaving out every such address fails on clouds that give one to the
NIC. So such an address counts if it is a device's or has the default route. Bridges are known by their names, as NCCL knows Docker's.
This was tested on links made to look like those, and not on a cluster.
