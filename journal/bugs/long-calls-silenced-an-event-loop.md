# Long calls silenced an event loop

## Found by

The testers of the transport and of the runtime.

## How it showed

Opening a durable stream on a hung disk stopped the whole loop, so an ephemeral stream failed at its sender
(`endpoints/hung-disk-silences-an-event-loop`). `post`, `receive` and `withdraw` copied a message of any size in one piece,
and `extend_digest` digested one.

## Cause

Only `Endpoint` did such work outside its lock or in slices. An event loop has no other thread.

## Fix

`ApplicationTransport` reads the state ahead and works in slices. In between, a loop whose last pass is over 0.1 s old serves
the network, and lists the callbacks for later. The wait for a state file also no longer counts time in which the process was
frozen.

## Cost

Streams can change within such a call. The loop's callbacks still wait for it, so peers see a slow reader, for up to the
timeout of the stream that is being opened.

## Test

`LongCallsOnALoop.*`.

## Tried and failed

Returning at once and finishing later was rejected. Programs read `queued()` and `committed()` straight after opening, and
free a buffer straight after `withdraw`.
