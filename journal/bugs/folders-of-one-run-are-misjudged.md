# The tools mistook which folders belong to one run

## Found by

The tester of the operator's tools.

## How it showed

`audit` merged the folders of two runs and reported broken delivery. `report` refused a run that had lost a host. Both
refused a run in which one host's scenario had CRLF line ends.

## Cause

A host wrote the run's number only when it ended, and `audit` did not read it. The tools compared the scenario's bytes and
name, which the hosts do not.

## Fix

A host writes `host.json` when it begins, and both tools read it through one function. The hosts and the tools compare
scenarios in the same way.

## Cost

None.

## Test

`test_folders_are_merged_if_their_hosts_played_together_and_only_then` and
`test_a_host_that_never_returns_is_part_of_the_report` in tests/system/launch/test_run_command.py.

## Tried and failed

Nothing.
