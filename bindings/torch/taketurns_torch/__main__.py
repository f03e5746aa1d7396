"""`python -m taketurns_torch` compiles the backend ahead of its first use."""

from .extension import load

print(load().__file__)
