# The library's own callback shifted the names

## Found by

CI, where `CallbackNames.TellApartTwoThatACallbackHasAttached` failed once. It then failed in 3% of its runs on a busy core.

## How it showed

Two ranks paired the sums of different callbacks, with no error.

## Cause

A call from the callback thread gets an empty callback, so that chains do not nest. That one took a name. So if one rank ran a callback there and another ran it at once, all that it attached had shifted names.

## Fix

The empty callback has no name.

## Test

`CallbackNames.TellApartTwoThatACallbackHasAttachedIfOnlyOneRank*`

## Cost

None.
