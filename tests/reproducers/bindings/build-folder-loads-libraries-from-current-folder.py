#!/usr/bin/env -S python3 -B
"""The libraries in the build folder have empty entries in their run path, which stand for the current folder. A file
there named like one of their dependencies is loaded and run. CONTROL=1 keeps that file in another folder."""

from lib.commands import *

os.mkdir("downloads")
write(
    "marker.c",
    f'#include <stdio.h>\n__attribute__((constructor)) static void run() {{ fclose(fopen("{WORK}/ran", "w")); }}',
)
sh("cc -shared -fPIC marker.c -o downloads/liblzma.so.5")
fooled = []
for name in ("libnccl-net-taketurns.so", "libtaketurns.so"):
    library = os.path.join(os.path.dirname(T), name)
    if not os.path.exists(library):
        cannot(f"there is no {name} beside the program")
    Process(["/bin/true"], env={"LD_PRELOAD": library}, cwd="." if CONTROL else "downloads").wait()
    if os.path.exists("ran"):
        os.remove("ran")
        fooled.append(name)
verdict(fooled, f"libraries that ran code from the current folder: {len(fooled)} {fooled}")
