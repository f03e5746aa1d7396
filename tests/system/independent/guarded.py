"""Memory that kills the process if it is touched after the library has given it back.

A sanitizer would not see the cipher's accesses, since that library is not built with one.
"""

import ctypes
import faulthandler
import mmap

faulthandler.enable()
libc = ctypes.CDLL(None, use_errno=True)


class Guarded:
    def __init__(self, size: int) -> None:
        self._memory = mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE)
        self._size = size
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self._memory))

    def view(self) -> memoryview:
        return memoryview(self._memory)[: self._size]

    def unlock(self) -> memoryview:
        self._protect(mmap.PROT_READ | mmap.PROT_WRITE)
        return self.view()

    def lock(self) -> None:
        self._protect(0)

    def _protect(self, access: int) -> None:
        if libc.mprotect(ctypes.c_void_p(self.address), ctypes.c_size_t(len(self._memory)), access):
            raise OSError(ctypes.get_errno(), "mprotect")
