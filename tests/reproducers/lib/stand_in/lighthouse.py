"""Stands in for torchft's coordinator. It names a quorum once every replica whose heart beats has asked for one."""

import threading
import time
from multiprocessing.connection import Client, Listener
from urllib.parse import urlsplit

PORT = 29510
SILENCE = 3


def connect(url):
    return Client((urlsplit(url).hostname, urlsplit(url).port))


def start_heart(url, replica):
    def beat(connection):
        while True:
            connection.send({"replica": replica})
            time.sleep(0.1)

    threading.Thread(target=beat, args=[connect(url)], daemon=True).start()


def ask(url, **request):
    """Returns the quorum's number, and its members' requests."""
    with connect(url) as connection:
        connection.send(request)
        return connection.recv()


def serve():
    heard, asking = {}, {}

    def listen(connection):
        try:
            while "step" not in (request := connection.recv()):
                heard[request["replica"]] = time.monotonic()
            asking[request["replica"]] = request, connection
        except (EOFError, OSError):
            pass

    def accept(listener):
        while True:
            threading.Thread(target=listen, args=[listener.accept()], daemon=True).start()

    threading.Thread(target=accept, args=[Listener(("0.0.0.0", PORT), backlog=16)], daemon=True).start()
    number, last = 0, None
    while True:
        time.sleep(0.02)
        alive = sorted(replica for replica, when in list(heard.items()) if when > time.monotonic() - SILENCE)
        if not alive or any(replica not in asking for replica in alive):
            continue
        requests, connections = zip(*map(asking.pop, alive), strict=True)
        number += alive != last or any(request["has_failed"] for request in requests)
        last = alive
        for connection in connections:
            try:
                connection.send((number, requests))
            except OSError:
                pass


if __name__ == "__main__":
    serve()
