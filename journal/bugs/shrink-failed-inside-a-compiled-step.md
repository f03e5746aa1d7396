# `shrink` failed inside a compiled step

## Found by

A tester of the recipe.

## How it showed

The compiler raised within the change, after the ranks had agreed.

## Cause

The backend's functions are hidden from the compiler, but not those behind a decorator, nor what they call.

## Fix

`shrink`, `grow` and `join` hide all that they call, and the search for functions follows decorators.

## Test

`test_a_compiled_function_can_shrink` and `torch/shrink-fails-inside-a-compiled-step`.
