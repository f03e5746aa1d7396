"""Importing this lets NCCL find the wheel's plugins, whose folder is not on the library path.

NCCL asks the loader for the plugin by name, and the loader first looks among the libraries that are already loaded.
Python imports this module as it starts, if NCCL_NET_PLUGIN names one of them.
"""

import ctypes
import os

PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "taketurns", "lib", "libnccl-net-taketurns.so")

ctypes.CDLL(PATH)
ctypes.CDLL(os.path.join(os.path.dirname(PATH), "libnccl-net-taketurns-classes.so"))
# Without this, NCCL 2.28 and 2.29 forget the plugin once their last communicator is destroyed.
os.environ.setdefault("NCCL_NET_PLUGIN_REF_COUNT", "1")
