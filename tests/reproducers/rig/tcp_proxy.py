"""A transparent TCP proxy, as in a service mesh. It closes one half of a connection 4 s after the other fell silent."""

import contextlib
import select
import socket
import struct
import threading

PORT = 15001
SO_ORIGINAL_DST = 80
RULES = f"""table ip mesh {{
chain leaving {{
type nat hook output priority -100; meta mark 0 oifname != lo ip protocol tcp redirect to :{PORT}
}}
chain coming {{ type nat hook prerouting priority -100; ip protocol tcp redirect to :{PORT}; }}
}}
"""


def relay(inner):
    with inner, socket.socket() as outer, contextlib.suppress(OSError):
        port, address = struct.unpack("!2xH4s8x", inner.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
        outer.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        for half in inner, outer:
            half.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 3):
                half.setsockopt(socket.IPPROTO_TCP, option, value)
        outer.connect((socket.inet_ntoa(address), port))
        while data := (source := select.select([inner, outer], [], [])[0][0]).recv(65536):
            (outer if source is inner else inner).sendall(data)


if __name__ == "__main__":
    listener = socket.create_server(("0.0.0.0", PORT))
    print("listening", flush=True)
    while True:
        threading.Thread(target=relay, args=listener.accept()[:1]).start()
