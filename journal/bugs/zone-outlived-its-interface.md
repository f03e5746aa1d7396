# A link-local address kept the index of an interface that was gone

## Found by

Review of the fix for interfaces that return.

## How it showed

After an interface was deleted and created again, streams over its link-local addresses stalled until they failed.

## Cause

An address holds its zone as an index, which the kernel does not reuse. A socket that listens on one is tied to that index too.

## Fix

`Zones` remembers each interface's name, and looks it up again when the host's links change. Sends use the present index. The
listening socket is replaced under the same descriptor, and the source ports are opened anew.

## Cost

An endpoint that uses a zone holds one more descriptor. One that only receives notices the change at its next timer, within 0.8 s.

## Test

`LinkLocal.AStreamOutlivesItsInterface`.

## Tried and failed

Moving the socket with `SO_BINDTOIFINDEX` was rejected, since that needs privilege.
