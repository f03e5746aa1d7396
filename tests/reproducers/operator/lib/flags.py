"""A source that is changed and changed back through a mapping, in step with the reads of send."""

from lib.common import *


def send_while_flags_move(path):
    """The file has a flag at each end, and never has only its last one up. Each of send's passes finds the first flag
    down and the last one up. Ends the script, with a failure if the copy holds that state."""
    write(path, bytes(4 * MB))
    sh(f"cc -shared -fPIC -O1 '{LIB}/flags.c' -o flags.so -ldl")
    writer = {"FLAGS_FILE": os.path.realpath(path), "LD_PRELOAD": os.path.abspath("flags.so")}
    receiver, sender = recv(), send(file=path, env=None if CONTROL else writer)
    codes = sender.wait(), receiver.wait()
    is_torn = codes[0] == 0 and read("copy")[-1] == 1
    verdict(is_torn, f"send exited {codes[0]} and recv {codes[1]}; the copy is of a state that never was: {is_torn}")
