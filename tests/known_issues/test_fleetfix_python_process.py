"""The Python binding beside a forked worker, and after an interrupted wait."""

import os
import socket
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="fleetfix-6, fleetfix-9")

TREE = Path(__file__).parents[2]
PRELUDE = """
import os, signal, sys, time, threading, roamlink
def open_endpoint(**options):
    return roamlink.Endpoint(sys.argv[1], discovers_links=False, uses_port_mapping=False,
                             uses_tcp_fallback=False, **options)
address = f"127.0.0.1:{sys.argv[2]}"
"""


def find_free_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@pytest.fixture
def run_application(tmp_path):
    for arguments in (
        ["init", f"--server=s1=127.0.0.1:{find_free_port()}"],
        ["enroll", "--no-publish", "alice"],
    ):
        command = [TREE / "build/bin/roamlink", "fleet", *arguments, f"--fleet-dir={tmp_path}/f"]
        subprocess.run(command, check=True, capture_output=True)
    environment = os.environ | {
        "PYTHONPATH": str(TREE / "bindings/python"),
        "ROAMLINK_LIBRARY": str(TREE / "build/lib/libroamlink_c.so"),
    }

    def run_source(source):
        command = [sys.executable, "-B", "-c", PRELUDE + textwrap.dedent(source)]
        command += [f"{tmp_path}/f/devices/alice", str(find_free_port())]
        try:
            result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, timeout=15)
        except subprocess.TimeoutExpired:
            return "hang"
        return result.stdout.decode().strip()

    return run_source


WORKER_APPLICATION = """
    import multiprocessing
    endpoint = open_endpoint()
    endpoint.add_link("radio", "wired", addresses=[address])
    with multiprocessing.get_context("{method}").Pool(1) as workers:
        workers.map(abs, [1])
        endpoint.close()
        del endpoint
        try:
            open_endpoint().add_link("radio", "wired", addresses=[address])
            print("finished")
        except roamlink.RoamlinkError as error:
            print(error)
"""


def test_fixed_port_is_free_beside_forked_worker(run_application):
    assert run_application(WORKER_APPLICATION.format(method="fork")) == "finished"


INTERRUPT_APPLICATION = """
    import select
    endpoint = open_endpoint()
    endpoint.add_link("radio", "wired", addresses=[address])
    call = endpoint.open_call("bob")
    time.sleep(0.3)
    while endpoint.poll_event():
        pass
    def close_call():
        time.sleep(0.05)
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep({delay_s})
        call.close()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=close_call).start()
    try:
        endpoint.wait_event()
    except KeyboardInterrupt:
        pass
    print(bool(select.select([endpoint], [], [], 2)[0]), type(endpoint.poll_event()).__name__)
"""


def test_descriptor_is_readable_for_interrupted_event(run_application):
    assert run_application(INTERRUPT_APPLICATION.format(delay_s=0.02)) == "True CallClosed"
