# Metrics could repeat a series, or be no UTF-8

## Found by

The tester of the tools.

## How it showed

Streams to `localhost` and to `127.0.0.1` gave two flows the same labels (`endpoints/two-names-of-a-peer-repeat-its-metrics`). A stream whose name
is no UTF-8 made Python's `prometheus()` raise.

## Cause

Flows were labelled by address alone, and names were copied as they were.

## Fix

Further flows to an address are numbered, and bytes that are no character are escaped.

## Cost

The numbers can shift when a flow closes.

## Test

`Prometheus.TellsApart*` and `Prometheus.EscapesBytes*`.

## Tried and failed

Nothing.
