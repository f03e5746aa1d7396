# `compare` refused a long scenario

## Found by

The fixer of the operator's tools, in the changelog's list of changes since 0.4.

## How it showed

A scenario of over 40,000 of its shortest iteration gave an error and no figures. 0.4 had played it.

## Cause

[The central order refuses such scenarios](central-invented-a-slowdown.md), and `compare` passed that on, although its other three cases do not depend on it.

## Fix

`compare` plays the rest, says that a central scheduler has no figure, and writes null for it. A seed for which only that figure is missing now counts too.

## Cost

A script that reads `estimate.json` must expect that null.

## Test

`test_a_scenario_that_is_too_long_for_the_central_order_keeps_its_other_figures`, which failed before.

## Considered

Playing every length would need billions of steps for a day's scenario with one brief, quick job, which the simulator plays in a moment.
