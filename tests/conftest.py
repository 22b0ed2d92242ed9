"""Fixtures that every Python test can use."""

import faulthandler
import functools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
TEARDOWN_TIMEOUT_S = 120

pytest_plugins = ["tests.support.loopback_fixtures", "tests.support.network_isolation"]

# A shell starts background jobs with SIGINT ignored, and child processes inherit that. With a
# handler here, they start with the default action. An xdist worker may run in another thread.
if threading.current_thread() is threading.main_thread():
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_teardown():
    """Ends a worker whose teardown hangs. pytest-timeout stops its timer when a test fails."""
    faulthandler.dump_traceback_later(TEARDOWN_TIMEOUT_S, exit=True, file=sys.__stderr__)
    yield
    faulthandler.cancel_dump_traceback_later()


@pytest.fixture(scope="session")
def build_directory():
    return Path(os.environ.get("ROAMLINK_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()


@pytest.fixture(scope="session")
def run_program(build_directory):
    """Returns a function that runs a program of the build and checks its exit status."""

    def run(name, *arguments, expected_status=0, **options):
        result = subprocess.run(
            [build_directory / "bin" / name, *arguments],
            capture_output=True,
            text=True,
            check=False,
            **options,
        )
        assert result.returncode == expected_status, result.stderr
        return result

    return run


@pytest.fixture(scope="session")
def run_roamlink(run_program):
    return functools.partial(run_program, "roamlink")
