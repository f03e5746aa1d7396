# What the runtime assumes of Linux and the ciphers

Each assumption was read against the source named, or tried.

| assumption | checked against | outcome |
| --- | --- | --- |
| A batch that cannot be segmented fails with `EINVAL` or `EIO` | `udp_send_skb` in `net/ipv4/udp.c` | True, but it depends on the route: its MTU, checksum offload and IPsec. So the fallback is decided for each send, and GSO is never turned off for the socket. |
| 64 segments always fit | the same | Older kernels count the headers too, and refuse 64 full ones. They then go singly. |
| An empty send with `MSG_MORE` opens a datagram for `splice` | `udp_sendmsg`, `udp_sendpage` | True, also before `sendpage` was removed. A datagram left open would swallow the next send, whatever its address, so a failure uncorks. |
| Only GSO batches need a segment size | `udp_send_skb` | A corked datagram without one can be checksummed in software. In-place sends always give it. |
| `splice` to a non-blocking socket is never interrupted | `splice_to_socket` in `fs/splice.c` | **False**: it checks for signals first. It is now retried. |
| `splice` ends the datagram | the same | True if asked for exactly what the pipe holds. Asked for more, some kernels leave it open. |
| Reading frees receive buffer at once | `udp_rmem_release` | **False**: up to a quarter is freed late. Half the buffer is offered to senders, which a test shows to be enough for whole batches. Unmerged packets cost more, and can overflow it. |
| intel-ipsec-mb's GCM calls share no state | the disassembly of Debian's 1.3 | **False**: each stores to a global error variable. That is harmless but slow; see [sending-in-place.md](sending-in-place.md). |
| They always write a tag | the same, and the library's parameter checks | **False**: given a null buffer and a length, they return silently. `open` refuses that case itself. |
| Its key structure is aligned by its header | `intel-ipsec-mb.h` | **False** unless `LINUX` is defined. We align it. |
| It runs on any x86-64 | `init_mb_mgr_auto` | It needs AES-NI, and reports no architecture otherwise. That is an error here. |
| Setting a nonce resets all of Libgcrypt's OCB state, also after a bad tag | `_gcry_cipher_ocb_set_nonce` in 1.10.2's `cipher-ocb.c` | True, including the mark that `gcry_cipher_final` sets. So one handle serves every packet. |
| Libgcrypt needs only `gcry_check_version` before threads use it | its manual, "Multi-Threading" | True; a function-local static gives the ordering that it asks for. `gcry_strerror` is not thread-safe, but runs only after a failure. |
| OCB works on a host in FIPS mode | a transfer under `LIBGCRYPT_FORCE_FIPS_MODE=1` | True for Debian's 1.10.1. Other versions and vendors' builds were not tried. |
| A refusal in the error queue also fails the next call on the socket | `__udp4_lib_err`, `sock_queue_err_skb` | True, which is how the socket knows to read that queue. The queue counts against the receive buffer, so a full socket loses the refusal; a later probe brings another. |
| Both ciphers give the same bytes | a published vector, and each other at every size to 2,000 and a sample above | True. |

A 300 MB file also crossed a veth pair intact in each of these conditions: IPv4, IPv6 and mapped addresses; a wildcard
listener called at its second address; no segmentation offload; no scatter-gather; no checksum offload; and an MTU that
shrank in mid-transfer.

## What PyTorch asks of a backend

Beyond the tests, these ran on two ranks of PyTorch 2.13 and printed what they print with Gloo: `batch_isend_irecv`,
functional collectives, DTensor, device meshes, FSDP2, `ZeroRedundancyOptimizer`, DDP's `join`, distributed checkpoints
(also `async_save`), local synchronization of subgroups, the coalescing manager, differentiable collectives, forked
data loaders and a GPipe schedule. Only sparse gradients differed: they are refused, as documented.

## Fragmentation was allowed at first

The kernel's default sets "don't fragment" on packets that fit what it knows of the path, and fragments the rest. When the
MTU shrank above, the transfer took 4.3 s instead of 0.5, but did not stop. That seemed good enough, until it turned out
never to recover. It is now forbidden; see [packet-size.md](packet-size.md).
