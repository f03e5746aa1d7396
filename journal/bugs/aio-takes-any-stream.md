# `aio` raised `AttributeError` for a wrong kind of stream

## Found by

A tester.

## How it showed

`aio.send(receiver, data)` and `aio.receive(sender)` raised `AttributeError`, which named a method and not the mistake. The manual promises `TypeError`.

## Cause

The functions used their stream's methods without a look at its type.

## Fix

Each checks the type first. That comes before any attempt, so no signal handler gains a place to run between an attempt and its return.

## Cost

One check of a type in each call. An object that only imitates a stream is refused.

## Test

`test_a_wrong_kind_of_stream_is_a_type_error` in tests/system/python/test_waiting.py.

## Tried and failed

Nothing.
