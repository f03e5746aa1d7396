"""A step in building the wheel: puts the compiled backend in the package, if this interpreter has PyTorch."""

import importlib.util
import shutil
import sys


def main() -> None:
    if importlib.util.find_spec("torch") is None:
        return
    try:
        from . import extension

        compiled = extension.find_or_compile()
    except (ImportError, RuntimeError) as error:  # The rest of the wheel needs no PyTorch.
        print(f"{error}\nThe wheel will not hold the compiled backend.", file=sys.stderr)
        return
    extension.PREBUILT.mkdir(exist_ok=True)
    shutil.copy(compiled, extension.PREBUILT)


if __name__ == "__main__":
    main()
