# A failed query was taken for an answer

## Found by

A review of the code that lists interfaces.

## How it showed

With no descriptor to spare, a rank computed another host ID than its neighbours, and an endpoint on a wildcard address knew none of its own addresses. Both were shown in tests, and not in a job.

## Cause

An empty result stood both for nothing and for a failure. An endpoint also kept what a failed query said of its own interface, of a NIC's rate, and of the peers on its host.

## Fix

`host_id` throws, unless netlink is forbidden altogether. An endpoint opens its netlink socket when it starts, and keeps no result of a query that failed.

## Cost

One descriptor for an endpoint on a wildcard address.

## Test

`FailedQuery.*`. The three results that were kept have no test.

## Tried and failed

Nothing.
