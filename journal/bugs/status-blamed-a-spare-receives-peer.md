# `status` blamed the peer of a spare receive

## Found by

The list of known issues.

## How it showed

A pipeline's last stage raised, and `status` named a rank that had closed an earlier group seconds before.

## Cause

A failure was followed back through any group in which a receive had ever missed its peer.

## Fix

A closed group counts for nothing once its process has succeeded in a later call.

## Cost

None.

## Test

`status/status-blames-a-spare-receives-peer`.
