"""Steps shared by the tests of connectors and guards."""

import sys


def start_script(host, source, *arguments):
    """Start the Python program `source` in the network namespace of `host`."""
    return host.start_process(sys.executable, "-c", source, *arguments)
