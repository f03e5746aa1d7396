# A one-way cut left a flow mute

## Found by

The tester of the core.

## How it showed

The receiver's name had two addresses, and the sender's packets were lost for 4 s. The stream then stood still for 6.5 s, or until its timeout
(`durable/one-way-cut-leaves-a-named-stream-mute`). It came with [the visits to standbys](replaced-pair-served-each-other.md).

## Cause

The visits waited until the session was answered, and the Offers waited for the visits. So nothing was sent that could be answered.

## Fix

A stream that may make no Offer sends inquiries while its session is silent.

## Test

`OneWayCut.*` and that script.

## Cost

None.
