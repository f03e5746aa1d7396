# Connecting to a host name

## The problem

A name was resolved once, by the caller, to its first IPv4 address. A headless Kubernetes Service has no name until its pod
runs, so `send` failed at once. A name with a wrong first address timed out, and so did one that moved.

## Options

| option | verdict |
| --- | --- |
| `send` reopens its stream toward each address | Every user of the library would write the same loop, and an ephemeral stream cannot be reopened. |
| A table in the runtime, from made-up addresses to real ones | The core would not change. But only the core knows which replies are genuine, and statistics would show false addresses. |
| Hellos to all addresses at once | Quickest. The session's secret covers the Hello, cookie included, so two responders with one key could each answer a different Hello, and leave a session that can never work. |
| **One address at a time, each with a fresh nonce** | Chosen. A wrong address costs 250 ms. The time doubles to 1 s, so that long paths connect too. |

The session stays alive during the search, and wins if it is answered first. A Hello normally names the session that it
replaces, and a responder that still has that session ignores it. So toward another address it names none. Otherwise a live
receiver whose first address was cut off could not be reached at its second.

Name servers rotate their answers. Taking each new order would skip addresses, or try one for ever, so a permutation is ignored.

`getaddrinfo` can block for half a minute and cannot be cancelled. It runs on detached threads, at most eight, and the core
polls a future. Posting the result instead would need the endpoint to outlive the lookup, so closing would wait for it.
`getaddrinfo_a` has the same trouble with its request's memory, and c-ares does not follow `nsswitch.conf`.

A group's members are still resolved once. They usually come from a rendezvous, as numbers.
