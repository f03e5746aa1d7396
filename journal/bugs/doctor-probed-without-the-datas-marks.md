# The doctor probed without the data's marks and ports

## Found by

The tester of the operator's tools: `doctor/doctor-passes-a-path-that-drops-all-data` and `doctor/doctor-tries-the-class-from-other-ports`.

## How it showed

With `--dscp 34` it asked for no change to a path that dropped all of that class. Behind a firewall that passed only `--ports`, it could not try the class beside TCP.

## Cause

Only the load had the data's mark, and its loss passed for a full path. TCP left from any port.

## Fix

Each working port first tries the mark beside a plain companion. The search for the MTU, the batches, the full packets and the load then all carry it, and small marked packets are compared
with plain ones as those of acks are. A new topic, `data`, reports a mark that is dropped or rewritten. If no marked packet passes, the rest is measured with plain ones.
TCP takes its ports from the range.

## Cost

One more packet in each round, if `--dscp` is given.

## Test

`test_the_datas_own_class_is_probed` and `test_tcp_beside_the_class_keeps_to_the_range_of_ports` in tests/system/hosts/test_doctor.py, and the two scripts.
