"""What load.py runs. These modules also use the reproducers' library."""

import sys
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "lib"))
