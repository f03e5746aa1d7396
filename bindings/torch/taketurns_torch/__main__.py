"""`python -m taketurns_torch` compiles the backend ahead of its first use, unless the wheel holds it already."""

import sys

from .extension import load

try:
    print(load().__file__)
except RuntimeError as error:
    sys.exit(str(error))
