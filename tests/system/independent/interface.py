"""The interface that a client uses: the C one if its rig names a library, and otherwise the Python module."""

import os
from typing import TYPE_CHECKING

if TYPE_CHECKING or "TAKETURNS_LIBRARY" not in os.environ:
    import taketurns as api
else:
    import c_interface as api

__all__ = ["api"]
