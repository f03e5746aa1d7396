"""Faults to plant in a record, which the checks must then report."""

import workload
from checks.record import PLAN, SPECS, events


def plant(what):
    """Changes the record in memory as a faulty transport would have."""

    def middle(test):
        places = [index for index, event in enumerate(events) if test(event)]
        return places[len(places) // 2]

    is_durable = lambda e: "stream" in e and SPECS[e["stream"].split(".")[0]]["kind"] == "durable"
    if what in ("loss", "repeat"):
        index = middle(lambda e: e["e"] == "recv" and is_durable(e) and e["n"] > 1 and not e["end"])
        events[index : index + 1] = [events[index]] * (2 if what == "repeat" else 0)
    elif what in ("redelivery", "early-ack"):
        index = next(
            i for i, e in enumerate(events) if e["e"] == "acked" and is_durable(e) and e["role"] == "sender" and e["n"]
        )
        first = next(e for e in events if e["e"] == "recv" and e["stream"] == events[index]["stream"])
        again = {**first, "id": 0, "t": events[index]["t"] + 1e-6}
        events[index + 1 : index + 1] = (
            [{**again, "e": "open", "at": 0, "chain": None}, again] if what == "redelivery" else []
        )
        events[index]["n"] += 10**6 * (what == "early-ack")
    elif what == "sum":
        events[
            middle(
                lambda e: (
                    e["e"] == "result"
                    and "job" in e
                    and workload.call(e["job"], e["attempt"], e["step"], PLAN["jobs"][e["job"]])["kind"] == "all_reduce"
                )
            )
        ]["crcs"][0] ^= 1
    elif what == "content":
        events[middle(lambda e: e["e"] == "recv" and e["size"] > 16)]["crc"] ^= 1
    elif what == "split":
        index = middle(lambda e: e["e"] == "generation")
        events.insert(index, {**events[index], "pid": 0})
    elif what == "effect":
        events[middle(lambda e: e["e"] == "effect" and not e["took"])]["took"] = True
    elif what == "order":
        events[middle(lambda e: e["e"] == "generation" and len(e["previous"]) > 1)]["previous"].reverse()
    elif what in ("weights", "slice"):
        events[middle(lambda e: e["e"] == {"weights": "weights", "slice": "got"}[what])]["crc"] ^= 1
    elif what == "early-send":
        events[:] = [event for event in events if event["e"] != "post"]
    elif what == "needless":
        next(e for e in reversed(events) if e["e"] == "success" and "job" in e).update(
            e="error", code="PeerSilentError", text=""
        )
    elif what == "silent":
        for event in events:
            if event["e"] == "state" and event["state"] == "stalled":
                event["state"] = "flowing"
    elif what == "burst":
        next(e for e in reversed(events) if e["e"] == "burst")["began"] -= 0.4
    elif what == "file":
        for event in events:
            if event["e"] == "output" and event["good"] > 0:
                event["good"] -= 1
