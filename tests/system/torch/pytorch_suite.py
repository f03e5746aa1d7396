"""Runs a part of PyTorch's own distributed_test, from the installed package: `pytorch_suite.py BACKEND PART PARTS`.

It runs every test that PyTorch enables for Gloo. Ranks are forked, since importing PyTorch takes longer than a test.
"""

import importlib.util
import multiprocessing
import os
import sys
import tempfile
import types
import unittest

# PyTorch reserves these to its own backends.
RESERVED = (
    "test_monitored_barrier_",  # monitored_barrier() refuses every backend but Gloo.
    "test_ddp_logging_data_cpu",  # DistributedDataParallel logs every other backend's name as "custom".
)


def load_tests(backend):
    if not importlib.util.find_spec("expecttest"):  # conda-forge lacks it, and these tests use only its base class.
        sys.modules["expecttest"] = types.SimpleNamespace(TestCase=unittest.TestCase)
    from torch.testing._internal.distributed import distributed_test

    class Suite(distributed_test.TestDistBackend, distributed_test.DistributedTest._DistTestBase):
        def setUp(self):
            super().setUp()
            self._start_processes(multiprocessing.get_context("fork").Process)

        def _test_accumulate_gradients_no_sync(self, *arguments, **options):
            distributed_test.BACKEND = "gloo"  # The group exists, and here the name only selects a CPU model.
            super()._test_accumulate_gradients_no_sync(*arguments, **options)

    # The module has chosen its tests for Gloo by now, and they make their groups with this.
    distributed_test.BACKEND = backend
    for feature in ("ddp", "subgroup"):
        distributed_test.DistTestCases.backend_feature[feature].add(backend)
    return [Suite(name) for name in unittest.TestLoader().getTestCaseNames(Suite) if not name.startswith(RESERVED)]


def main(backend, part, parts):
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(BACKEND="gloo", WORLD_SIZE="8", TEMP_DIR=folder, INIT_METHOD=f"file://{folder}/store")
        tests = load_tests(backend)[int(part) :: int(parts)]
        result = unittest.TextTestRunner(verbosity=2).run(unittest.TestSuite(tests))
    print(f"passed {result.testsRun - len(result.skipped) - len(result.errors) - len(result.failures)}")
    return not result.wasSuccessful()


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
