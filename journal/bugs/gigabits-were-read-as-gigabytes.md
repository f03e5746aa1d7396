# `12Gb` was read as gigabytes, and `200Gbps` was refused

## Cause

Units were compared without their case, with a list of four rates (`lab/gigabits-are-read-as-gigabytes`).

## Fix

A unit is now a prefix, bits or bytes, and for a rate a way to say "per second". Every size and rate of the commands, the
scenarios and the environment goes through those two parsers.

| Text | Result | Why |
| --- | --- | --- |
| The size `12Gb` | Refused | Half of those who write it mean bytes, so reading it as bits would be as silent a mistake. |
| The size `12gb` | Bytes | Its case says nothing, and earlier releases took it so. |
| The rates `200Gbps`, `200gbps`, `200Gb/s`, `200G`, `200GbE` | Bits | Links are named so. Only `tc` takes `gbps` for bytes. |
| The rates `25GB/s`, `25GBps` | Bytes | NCCL's tests print them so. |
| The rates `200GBPS`, `200GB` | Refused | They could mean either. |

## Test

`Units.RatesAreReadInEachUsualSpelling` and `Units.BitsAreNeverTakenForBytes`.
