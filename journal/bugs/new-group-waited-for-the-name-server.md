# `new_group` waited for the name server

## Found by

A tester who compared with release 0.5.

## How it showed

Once a host's name server was silent, each new group stood for 10 s, or failed.

## Cause

Every join resolved the store's name to find its connection.

## Fix

A job finds its way to the store once. It asks for the name only if the process has connections to several hosts at that port.

## Test

`torch/new-group-waits-for-the-name-server`.
