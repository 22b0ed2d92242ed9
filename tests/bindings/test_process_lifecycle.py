"""An Endpoint in a process that forks, takes signals, collects garbage or closed its stdio."""

import contextlib
import select
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest
import roamlink
from roamlink import events

from lab.process import wait_until


def start_application(device, source):
    imports = "import gc, logging, os, sys, time, roamlink\n"
    return device.start_application(sys.executable, "-c", imports + textwrap.dedent(source))


def test_forked_child_cannot_affect_the_endpoint(alice, bob):
    callee = bob.start_up()
    application = start_application(
        alice,
        """
        endpoint = roamlink.Endpoint()
        call = endpoint.open_call("bob")
        while not isinstance(endpoint.wait_event(), roamlink.events.CallConnected):
            pass
        for action in ("sys.exit()", "endpoint.close()", "del endpoint, call", "call.close()"):
            if os.fork() == 0:
                try:
                    exec(action)
                except roamlink.RoamlinkError as error:
                    assert error.status == roamlink.Status.CLOSED
                sys.exit()
            assert os.wait()[1] == 0, action
        time.sleep(0.5)
        print('{"event": "children_exited"}', flush=True)
        sys.stdin.read()
        endpoint.close()
        """,
    )
    application.wait_for_event("children_exited")
    assert callee.get_events("call_closed") == []
    application.close_stdin()
    assert application.wait_for_exit() == 0
    assert callee.wait_for_event("call_closed")["reason"] == "peer_close"


@pytest.mark.parametrize("ending", ["endpoint.close()", "os._exit(0)"])
def test_forked_child_does_not_hold_the_lock(alice, ending):
    application = start_application(
        alice,
        f"""
        endpoint = roamlink.Endpoint()
        parent_reader, parent_writer = os.pipe()
        if os.fork() == 0:
            os.close(parent_writer)
            os.read(parent_reader, 1)
            time.sleep(1)  # An exiting process closes its descriptors in no defined order.
            roamlink.Endpoint().close()
            print('{{"event": "reopened"}}', flush=True)
            os._exit(0)
        {ending}
        os.close(parent_writer)
        os.wait()
        """,
    )
    wait_until(lambda: application.get_events("reopened"), "the second Endpoint")


def test_forked_child_opens_an_endpoint_while_the_parent_commits(stopped_pool):
    child_directory = stopped_pool.add_device("bob").state_directory
    application = start_application(
        stopped_pool.add_device("alice"),
        f"""
        import signal, threading
        endpoint = roamlink.Endpoint(discovers_links=False)
        def submit_files():
            while True:
                for index in range(1000):
                    endpoint.send_file("carol", sys.executable, str(index))
                endpoint.sync_transfers()
        threading.Thread(target=submit_files, daemon=True).start()
        for _ in range(200):
            if os.fork() == 0:
                signal.alarm(20)
                roamlink.Endpoint({str(child_directory)!r}, discovers_links=False).close()
                os._exit(0)
            if os.wait()[1] != 0:
                os._exit(1)
        os._exit(0)
        """,
    )
    assert application.wait_for_exit(120) == 0


def test_forked_child_holds_no_socket(alice, bob):
    bob.start_up()
    application = start_application(
        alice,
        """
        import socket
        def list_bound_sockets():
            addresses = []
            for descriptor in map(int, os.listdir("/proc/self/fd")):
                try:
                    entry = socket.socket(fileno=descriptor)
                except OSError:
                    continue
                if descriptor > 2 and entry.family != socket.AF_NETLINK and entry.getsockname():
                    addresses.append(entry.getsockname())
                entry.detach()
            return addresses

        endpoint = roamlink.Endpoint()
        endpoint.add_link("lo", "wired", addresses=["127.0.0.1:0"])
        assert len(list_bound_sockets()) >= 2
        if os.fork() == 0:
            sys.exit(str(list_bound_sockets()) if list_bound_sockets() else 0)
        assert os.wait()[1] == 0
        endpoint.open_call("bob")
        while not isinstance(endpoint.wait_event(), roamlink.events.CallConnected):
            pass
        """,
    )
    assert application.wait_for_exit() == 0


def test_endpoint_takes_no_closed_standard_descriptor(alice):
    application = start_application(
        alice,
        """
        os.closerange(0, 3)
        endpoint = roamlink.Endpoint()
        targets = [os.readlink(f"/proc/self/fd/{descriptor}") for descriptor in range(3)]
        endpoint.close()
        del endpoint
        os._exit(0 if targets == ["/dev/null"] * 3 else 1)
        """,
    )
    assert application.wait_for_exit() == 0


def test_garbage_collector_frees_the_endpoint_within_the_log_function(alice):
    application = start_application(
        alice,
        """
        class Collector(logging.Handler):
            def emit(self, record):
                while holder:
                    time.sleep(0.01)
                gc.collect()

        gc.disable()
        holder = []
        holder.append([roamlink.Endpoint(discovers_links=False)])
        holder[0].append(holder[0])
        logging.basicConfig(level=logging.INFO, handlers=[Collector()])
        holder[0][0].add_link("lo", "wired", addresses=["127.0.0.1:0"])
        holder.clear()
        while True:
            try:
                roamlink.Endpoint(discovers_links=False).close()
                break
            except roamlink.RoamlinkError:
                time.sleep(0.05)
        """,
    )
    assert application.wait_for_exit() == 0


@pytest.fixture
def endpoint(stopped_pool):
    state_directory = stopped_pool.add_device("alice").state_directory
    with roamlink.Endpoint(state_directory, discovers_links=False) as endpoint:
        yield endpoint


def test_exception_in_wait_event_loses_no_event(endpoint, monkeypatch):
    """The conversion is where a signal handler runs after the native call has taken an event."""

    def interrupt(_struct):
        raise KeyboardInterrupt

    calls = [endpoint.open_call("bob") for _ in range(2)]
    for call in calls:
        call.close()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(roamlink.endpoint, "convert_event", interrupt)
        endpoint.wait_event(10)
    received = [endpoint.poll_event() for _ in calls]
    assert all(isinstance(event, events.CallClosed) for event in received)
    assert [event.call for event in received] == [call.id for call in calls]


def test_failure_that_follows_an_interrupt_repeats_at_the_next_start(stopped_pool):
    application = start_application(
        stopped_pool.add_device("alice"),
        """
        import contextlib, signal, threading
        signal.signal(signal.SIGINT, signal.default_int_handler)
        endpoint = roamlink.Endpoint(discovers_links=False)
        with contextlib.suppress(KeyboardInterrupt), endpoint:
            transfer = endpoint.send_file("bob", sys.executable)
            endpoint.sync_transfers()
            def interrupt_and_cancel():
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
                transfer.cancel()
            timer = threading.Timer(0.05, interrupt_and_cancel)
            timer.start()
            try:
                while True:
                    endpoint.wait_event()
            finally:
                timer.join()
        with roamlink.Endpoint(discovers_links=False) as endpoint:
            assert endpoint.wait_event(10).reason == "cancelled"
        """,
    )
    assert application.wait_for_exit() == 0


def test_interrupted_event_wakes_other_consumers(endpoint, monkeypatch):
    def interrupt(_struct):
        raise KeyboardInterrupt

    call = endpoint.open_call("bob")
    call.close()
    assert select.select([endpoint], [], [], 10)[0]
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(roamlink.endpoint, "convert_event", interrupt)
        endpoint.wait_event(10)
    assert select.select([endpoint], [], [], 0)[0]
    with ThreadPoolExecutor() as executor:
        assert executor.submit(endpoint.poll_event).result().call == call.id
    assert not select.select([endpoint], [], [], 0)[0]


def test_listing_works_in_a_signal_handler_and_at_exit(stopped_pool):
    application = start_application(
        stopped_pool.add_device("alice"),
        """
        import signal
        endpoint = roamlink.Endpoint(discovers_links=False)
        endpoint.send_file("bob", sys.executable)
        counts = []
        signal.signal(signal.SIGALRM, lambda *_: counts.append(len(endpoint.list_transfers())))
        for index in range(200):
            signal.setitimer(signal.ITIMER_REAL, 0.001)
            while len(counts) == index:
                endpoint.list_transfers()
        assert counts == [1] * 200

        class Reporter:
            def __del__(self, endpoint=endpoint):
                endpoint.list_transfers()

        reporter = Reporter()
        """,
    )
    assert application.wait_for_exit() == 0


def test_forked_child_finds_the_endpoint_closed(stopped_pool):
    application = start_application(
        stopped_pool.add_device("alice"),
        """
        endpoint = roamlink.Endpoint(discovers_links=False)
        for operation in (endpoint.poll_event, endpoint.list_transfers):
            if os.fork() == 0:
                try:
                    operation()
                except roamlink.RoamlinkError as error:
                    os._exit(error.status != roamlink.Status.CLOSED)
                os._exit(1)
            assert os.wait()[1] == 0, operation
        """,
    )
    assert application.wait_for_exit() == 0


def test_forked_child_takes_no_interrupted_event(stopped_pool):
    application = start_application(
        stopped_pool.add_device("alice"),
        """
        import contextlib, select
        from unittest import mock
        endpoint = roamlink.Endpoint(discovers_links=False)
        call = endpoint.open_call("bob")
        call.close()
        with mock.patch("roamlink.endpoint.convert_event", side_effect=KeyboardInterrupt):
            with contextlib.suppress(KeyboardInterrupt):
                endpoint.wait_event(10)
        if os.fork() == 0:
            try:
                endpoint.poll_event()
            except roamlink.RoamlinkError as error:
                os._exit(error.status != roamlink.Status.CLOSED)
            os._exit(1)
        assert os.wait()[1] == 0
        assert select.select([endpoint], [], [], 0)[0]
        assert endpoint.poll_event().call == call.id
        """,
    )
    assert application.wait_for_exit() == 0


def test_listing_after_close_fails(endpoint):
    endpoint.send_file("bob", sys.executable)
    endpoint.close()
    for list_records in (endpoint.list_transfers, lambda: endpoint.list_paths("bob")):
        with pytest.raises(roamlink.RoamlinkError) as failure:
            list_records()
        assert failure.value.status == roamlink.Status.CLOSED


def test_interrupted_list_raises_or_is_complete(stopped_pool):
    application = start_application(
        stopped_pool.add_device("alice"),
        """
        import signal
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        endpoint = roamlink.Endpoint(discovers_links=False)
        for index in range(1000):
            endpoint.send_file("bob", sys.executable, str(index))
        for _ in range(10):
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.002)
                assert len(endpoint.list_transfers()) == 1000
                time.sleep(10)
                sys.exit("the interruption was suppressed")
            except KeyboardInterrupt:
                pass
        """,
    )
    assert application.wait_for_exit() == 0


@pytest.mark.parametrize("link_count", [1, 4])
def test_threads_add_and_remove_links_on_fixed_ports(endpoint, link_count):
    def replace_link(thread_index):
        index = thread_index % link_count
        for _ in range(300):
            link = endpoint.add_link(
                f"link{index}", "wired", addresses=[f"127.9.{link_count}.{index + 1}:9876"]
            )
            with contextlib.suppress(roamlink.RoamlinkError):  # Another thread has removed it.
                endpoint.remove_link(link)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(replace_link, range(4)))
