"""fleetfix-3 to 6 and 9: the Python binding with signals, exit and fork. Loopback only.

Set FLEETFIX_TREE=/work/wt/base to run a81bf76.
"""

import os
import socket
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="fleetfix-9")

TREE = Path(os.environ.get("FLEETFIX_TREE", Path.cwd()))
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


SIGNAL_APPLICATION = """
    import faulthandler
    faulthandler.dump_traceback_later(12)
    endpoint = open_endpoint()
    def report_status(*_):
        {statement}
        signal.setitimer(signal.ITIMER_REAL, 0.003)
    signal.signal(signal.SIGALRM, report_status)
    signal.setitimer(signal.ITIMER_REAL, 0.003)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        endpoint.list_transfers()
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    print("finished")
"""


def test_signal_handler_lists_transfers(run_application):
    source = SIGNAL_APPLICATION.format(statement="endpoint.list_transfers()")
    assert run_application(source) == "finished"


DESTRUCTOR_APPLICATION = """
    class Uploader:
        def __init__(self):
            self.endpoint = open_endpoint()
        def __del__(self):
            try:
                self.endpoint.list_transfers()
            except Exception:
                pass
    uploader = Uploader()
    print("finished", flush=True)
"""


def test_listing_in_destructor_at_exit_returns(run_application):
    assert run_application(DESTRUCTOR_APPLICATION) == "finished"


CHILD_APPLICATION = """
    endpoint = open_endpoint()
    if {condition}:
        signal.alarm(3)
        {preparation}
        try:
            print(endpoint.{call}, flush=True)
        except roamlink.RoamlinkError as error:
            print(error.status.name, flush=True)
        os._exit(0)
    os.wait()
"""


@pytest.mark.parametrize("call", ["wait_event()", "list_transfers()"])
def test_endpoint_counts_as_closed_in_child(run_application, call):
    source = CHILD_APPLICATION.format(condition="os.fork() == 0", preparation="", call=call)
    assert run_application(source) == "CLOSED"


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
