# A second cipher, and then one again

On Zen 3, which lacks AVX-512, AES-GCM took half of each end's time, and one stream stayed at 12 to 18 Gbit/s. That
processor has 256-bit AES instructions, but intel-ipsec-mb 1.3 does not use them, and no later version is packaged for
Debian 12 or on conda-forge. A GCM of our own on those instructions was not tried: a cipher is for a library to maintain.

Nanoseconds to seal one payload that is read from memory
([alternatives/cipher_libraries.cpp](alternatives/cipher_libraries.cpp)):

| bytes | 64 | 1,439 | 8,939 | 65,474 |
| --- | --- | --- | --- | --- |
| Zen 3, GCM, intel-ipsec-mb | 50 | 385 | 2,220 | 16,000 |
| Zen 3, GCM, Libgcrypt 1.10 | 120 | 440 | 2,230 | 16,600 |
| Zen 3, OCB, Libgcrypt 1.10 | 133 | 275 | 1,230 | 8,300 |
| Zen 4, GCM, intel-ipsec-mb | 46 | 168 | 1,030 | 7,500 |
| Zen 4, OCB, Libgcrypt 1.10 | 107 | 218 | 830 | 6,600 |

OCB (RFC 7253) needs one AES block for each block of data and no GHASH, and Libgcrypt runs it on the wide instructions.
It costs 60 to 80 ns more to start.

| option | verdict |
| --- | --- |
| OCB for everything | One library fewer, but Zen 4 at an MTU of 1,500 fell from 28 to 24 Gbit/s, and older peers need GCM anyway. |
| One cipher for each session | Acks and small messages would pay OCB's start. |
| **A flag in each packet** | Chosen at first. The sender used OCB from 768 bytes up, or from 4,096 if it has AVX-512. |

The key is derived when first needed, so an endpoint that never sends a large payload holds nothing more. The tests
compare Libgcrypt's output with OpenSSL's at every size up to 2,000, and at steps beyond.

Three alternating runs on Zen 3, in Gbit/s. The later build also asks for fewer acks.

| MTU | before | after |
| --- | --- | --- |
| 1,500 | 15.3, 12.5, 15.0 | 13.5, 18.7, 18.8 |
| 9,000 | 18.0, 16.9, 14.2 | 22.6, 22.8, 24.5 |
| 65,535 | 15.7, 17.0, 16.0 | 26.6, 26.5, 24.8 |

## Back to one

Wire version 2 has no older peers that need GCM, and a second library had to gain 20% to stay. One build chose its cipher
by a variable, and ran `datapath_bench throughput --only stream` with one core at each end, on an otherwise idle AMD EPYC
virtual machine of family 25. These are the median and range of six alternating runs, each the median of three bursts of 1 GB.

| Gbit/s | MTU 1,500 | MTU 9,000 | round trip of 64 bytes, us |
| --- | --- | --- | --- |
| Both libraries, by size | 16.6 (15.7-18.6) | 20.6 (19.1-22.1) | 97 (81-103) |
| **Libgcrypt's OCB alone** | 14.9 (12.0-17.2) | 21.5 (17.8-23.1) | 95 (84-104) |
| Libgcrypt's GCM alone | 11.8 (7.7-14.1) | 14.5 (12.5-16.6) | 98 (84-113) |

intel-ipsec-mb gains 11% at an MTU of 1,500, within the spread, and 17% in the earlier figure for Zen 4. It gains nothing at
9,000, which training fabrics use, or for small messages, where OCB's slower start is lost beside a wake-up. It also built
only for x86-64, and wrote to a global for every packet, which slowed threads. So it went, with the flag. GCM alone would
have been an approved mode under FIPS, but costs a third of the rate at 9,000.

## What did not help at an MTU of 1,500

- Prefetching the next packets' input and output ([patch](alternatives/prefetch-around-ocb.patch)), in four
  arrangements. The best runs of all were 23 to 24 Gbit/s, with it or without.
- A receiver that sleeps 150 us on a timer, so that the sender need not wake it for each batch
  ([patch](alternatives/receiver-naps.patch)). Zen 4's best runs rose from 27 to 29. Zen 3 gave 16.7 to 20.4 with it and
  17.1 to 19.6 without. It would also need a flag from the sender, or it would delay the end of every message.

At 20 Gbit/s a packet has 575 ns. On Zen 3 the cipher takes 275 of them, and the kernel most of the rest. Sealing several
datagrams as one packet would spread the cipher's start, but one lost datagram would then lose them all. It was not built.
