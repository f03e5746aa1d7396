"""A FUSE folder that keeps nothing. As on a network file system, closing a descriptor waits for the server."""

import contextlib
import ctypes
import os
import struct
import threading
import time

from harness import cannot

LOOKUP, FORGET, GETATTR, UNLINK, RENAME, WRITE, RELEASE, FLUSH, INIT, CREATE = 1, 2, 3, 10, 12, 16, 18, 25, 26, 35
INTERRUPT, BATCH_FORGET, ENOENT, ENOSYS = 36, 42, 2, 38


class SlowFolder:
    def __init__(self, path):
        self.delay, self.is_waited_for, self.names, self.nodes = 0, threading.Event(), {}, 1
        os.mkdir(path)
        try:
            self.device = os.open("/dev/fuse", os.O_RDWR)
        except OSError as error:
            cannot(error)
        options = f"fd={self.device},rootmode=40000,user_id=0,group_id=0"
        if ctypes.CDLL(None).mount(b"slow", path.encode(), b"fuse", 0, options.encode()) != 0:
            cannot("FUSE cannot be mounted")
        threading.Thread(target=self.serve, daemon=True).start()

    def answer(self, request, body=b"", error=0):
        with contextlib.suppress(OSError):
            os.write(self.device, struct.pack("IiQ", 16 + len(body), -error, request) + body)

    def attributes(self, node):
        now, mode = int(time.time()), 0o40755 if node == 1 else 0o100644
        return struct.pack("6Q10I", node, 0, 0, now, now, now, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def entry(self, node):
        return struct.pack("4Q2I", node, 0, 0, 0, 0, 0) + self.attributes(node)

    def serve(self):
        while True:
            message = os.read(self.device, 1 << 18)
            (kind, request, node), body = struct.unpack_from("=IQQ", message, 4), message[40:]
            if kind == INIT:
                self.answer(request, struct.pack("4I2H2I36x", 7, 31, 0, 1 << 5, 16, 12, 1 << 16, 1))
            elif kind == GETATTR:
                self.answer(request, bytes(16) + self.attributes(node))
            elif kind == LOOKUP and body[:-1] in self.names:
                self.answer(request, self.entry(self.names[body[:-1]]))
            elif kind == CREATE:
                self.nodes += 1
                self.names[body[16:].split(b"\0")[0]] = self.nodes
                self.answer(request, self.entry(self.nodes) + bytes(16))
            elif kind == WRITE:
                self.answer(request, body[16:20] + bytes(4))
            elif kind in (RENAME, UNLINK):
                self.names.pop(body[8 if kind == RENAME else 0 :].split(b"\0")[0], None)
                self.answer(request)
            elif kind == FLUSH and self.delay:
                threading.Timer(self.delay, self.answer, [request]).start()
                self.is_waited_for.set()
            elif kind in (FLUSH, RELEASE):
                self.answer(request)
            elif kind not in (FORGET, BATCH_FORGET, INTERRUPT):
                self.answer(request, error=ENOENT if kind == LOOKUP else ENOSYS)
