"""A reboot, as the processes that are started afterwards see it."""

import subprocess
import uuid
from pathlib import Path


def reboot():
    name = Path(f"boot-{uuid.uuid4()}")
    name.write_text(name.name)
    subprocess.run(["mount", "--bind", name, "/proc/sys/kernel/random/boot_id"], check=True)
