"""For programs that run under earlier releases too, which lack these options."""

import taketurns

_KNOWS_THEM = "at_least_once" in taketurns.Endpoint.open_receiver.__doc__
AT_LEAST_ONCE = {"at_least_once": True} if _KNOWS_THEM else {}
SOURCE_VERSION = {"source_version": "1"} if _KNOWS_THEM else {}
ACCEPTS_NEW_PEER = {"accepts_new_peer": True} if _KNOWS_THEM else {}
