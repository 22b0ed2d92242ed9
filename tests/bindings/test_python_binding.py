"""The Python binding, and through it the C ABI, between two Endpoints of this process."""

import ctypes
import os
import random
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import roamlink
from roamlink import Status, _native, events

from lab.process import wait_until
from tests.support.stored_transfers import list_stored_names


def wait_for_event(endpoint, event_type):
    while not isinstance(event := endpoint.wait_event(20), event_type):
        assert event is not None, f"no {event_type.__name__}"
    return event


def exchange_frame(sender, receiver, payload):
    def try_exchange():
        sender.send_frame(payload)
        return receiver.receive_frame(0.02)

    return wait_until(try_exchange, "a frame")


@pytest.fixture
def caller(alice):
    with roamlink.Endpoint(alice.state_directory) as endpoint:
        yield endpoint


@pytest.fixture
def callee(bob):
    options = {"receive_directory": bob.receive_directory, "accepts_streams": True}
    with roamlink.Endpoint(bob.state_directory, **options) as endpoint:
        wait_for_event(endpoint, events.Registered)
        yield endpoint


def test_call_carries_frames_and_options(caller, callee):
    call = caller.open_call("bob", label="opus", deadline_s=0.5)
    assert select.select([callee], [], [], 20)[0] == [callee]
    incoming = wait_for_event(callee, events.IncomingCall)
    assert (incoming.peer, incoming.label, incoming.deadline_s) == ("alice", "opus", 0.5)
    assert wait_for_event(caller, events.CallConnected).call == call.id
    answered = callee.get_call(incoming.call)

    payload = bytes(range(240)) * 4
    frame = exchange_frame(call, answered, payload)
    assert frame.payload == payload
    assert 0 <= frame.age_s <= 0.5
    assert answered.get_stats().delivered_frame_count == 1
    assert any(path.role == "active" and path.link == "lo" for path in caller.list_paths("bob"))
    with pytest.raises(roamlink.RoamlinkError, match="961"):
        call.send_frame(bytes(roamlink.MAX_FRAME_SIZE + 1))

    call.close()
    assert wait_for_event(callee, events.CallClosed).reason == "peer_close"
    assert answered.receive_frame(timeout_s=None) is None


def test_frame_has_the_deadline_and_the_end_of_its_talkspurt(caller, callee):
    call = caller.open_call("bob", deadline_s=2)
    answered = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
    frame = exchange_frame(call, answered, b"first")
    assert (frame.deadline_s, frame.ends_talkspurt) == (2, False)
    call.send_frame(b"last", ends_talkspurt=True)
    while (frame := answered.receive_frame(20)).payload != b"last":
        assert not frame.ends_talkspurt
    assert frame.ends_talkspurt


def test_frame_struct_of_release_0_3_is_filled_only_to_its_size(caller, callee):
    call = caller.open_group_call(["bob"], deadline_s=2)
    answered = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
    frame = _native.Frame(struct_size=1064, deadline_us=-1)

    def try_exchange():
        call.send_frame(b"last", ends_talkspurt=True)
        return _native.library.roamlink_receive_frame(callee._handle, answered.id, 20_000, frame)

    wait_until(try_exchange, "a frame")
    assert (frame.speaker, frame.deadline_us, frame.ends_talkspurt) == (b"alice", -1, False)


def test_elastic_call_gives_both_ends_its_range_and_priority(caller, callee):
    call = caller.open_call(
        "bob", deadline_s=1, min_bitrate=8000, max_bitrate=24000, priority="high"
    )
    incoming = wait_for_event(callee, events.IncomingCall)
    assert (incoming.min_bitrate, incoming.max_bitrate, incoming.priority) == (8000, 24000, "high")
    answered = callee.get_call(incoming.call)

    def is_reported():
        call.send_frame(bytes(60), fallback_payload=bytes(20))
        if frame := answered.receive_frame(0.02):
            assert len(frame.payload) == (20 if frame.is_fallback else 60)
        return call.get_stats().peer_on_time_frame_count > 0

    wait_until(is_reported, "a reception report")
    assert 8000 <= call.get_target_bitrate() <= 24000
    assert 8000 <= answered.get_target_bitrate() <= 24000
    assert caller.open_call("bob").get_target_bitrate() == 0
    with pytest.raises(roamlink.RoamlinkError, match="961"):
        call.send_frame(b"", fallback_payload=bytes(roamlink.MAX_FRAME_SIZE + 1))
    call.close()
    with pytest.raises(roamlink.RoamlinkError):
        call.get_target_bitrate()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"priority": "urgent"}, "'urgent' is not low"),
        ({"priority": "emergency"}, "--emergency"),
        ({"min_bitrate": 16000, "max_bitrate": 8000}, "min_bitrate 16000"),
    ],
)
def test_invalid_call_options_are_refused(caller, options, message):
    with pytest.raises(roamlink.RoamlinkError, match=message):
        caller.open_call("bob", **options)


def test_frames_that_the_peer_misses_are_reported(caller, callee):
    call = caller.open_call("bob")
    wait_for_event(caller, events.CallConnected)

    def find_report():
        call.send_frame(b"late", age_s=0.2 * random.random())
        event = caller.wait_event(0.02)
        return event if isinstance(event, events.ReceptionReport) else None

    assert 0 <= wait_until(find_report, "a reception report").on_time_ratio < 1


def test_structs_of_the_first_version_are_not_overrun(caller, callee):
    library = ctypes.CDLL(os.environ["ROAMLINK_LIBRARY"])
    call_id = ctypes.c_uint64()
    deadline_us = ctypes.c_int64(1_000_000)
    handle = caller._handle
    assert library.roamlink_open_call(handle, b"bob", None, deadline_us, ctypes.byref(call_id)) == 0
    answered = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
    frame = _native.Frame(struct_size=_native.Frame.is_fallback.offset, is_fallback=True)

    def has_frame():
        answered.send_frame(b"abc")
        timeout_us = ctypes.c_int64(20_000)
        return library.roamlink_receive_frame(handle, call_id, timeout_us, ctypes.byref(frame)) == 0

    wait_until(has_frame, "a frame")
    assert (frame.size, frame.is_fallback) == (3, True)
    size, age_us = ctypes.c_size_t(2), ctypes.c_int64()
    assert library.roamlink_send_frame(handle, call_id, b"de", size, age_us, False) == 0
    old_size = _native.CallStats.refused_frame_count.offset
    stats = _native.CallStats(struct_size=old_size, refused_frame_count=7)
    assert library.roamlink_get_call_stats(handle, call_id, ctypes.byref(stats)) == 0
    assert (stats.submitted_frame_count, stats.refused_frame_count) == (1, 7)


def test_declined_call_reports_the_reason(caller, callee):
    call = caller.open_call("bob")
    with pytest.raises(roamlink.RoamlinkError, match="outgoing"):
        call.decline()
    callee.get_call(wait_for_event(callee, events.IncomingCall).call).decline()
    assert wait_for_event(caller, events.CallClosed).reason == "declined"


def test_call_works_on_a_socket_of_the_application(alice, callee):
    with (
        roamlink.Endpoint(alice.state_directory, discovers_links=False) as caller,
        socket.socket(type=socket.SOCK_DGRAM) as link_socket,
    ):
        link_socket.bind(("127.0.0.1", 0))
        link_id = caller.add_link("phone-wifi", "wifi", sockets=[link_socket])
        call = caller.open_call("bob")
        answered = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
        exchange_frame(answered, call, b"first link")
        caller.remove_link(link_id)
        caller.add_link("phone-lte", "cellular", addresses=["127.0.0.1:0"])
        exchange_frame(call, answered, b"second link")
        assert {path.link for path in caller.list_paths("bob")} == {"phone-lte"}


def test_file_is_delivered_and_confirmed(caller, callee, tmp_path):
    path = tmp_path / "map.bin"
    path.write_bytes(random.Random(1).randbytes(300_000))
    transfer = caller.send_file("bob", path, "maps/é.bin")
    assert wait_for_event(caller, events.TransferCompleted).size_bytes == 300_000
    received = wait_for_event(callee, events.FileReceived)
    assert received.path.endswith("maps/é.bin")
    assert Path(received.path).read_bytes() == path.read_bytes()
    assert [(entry.transfer, entry.state) for entry in caller.list_transfers()] == [
        (transfer.id, "completed")
    ]
    transfer.confirm()
    assert caller.list_transfers() == []


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"allowed_senders": ["carol"]}, "refused"),
        ({"refused_senders": ["carol", "ali*"]}, "refused"),
        ({"allowed_senders": ["alice"], "max_transfers_per_sender": 1}, "quota_exceeded"),
        ({"max_bytes_per_sender": 15}, "quota_exceeded"),
    ],
)
def test_receiver_limits_its_senders(caller, bob, tmp_path, options, reason):
    path = tmp_path / "map.bin"
    path.write_bytes(bytes(10))
    with roamlink.Endpoint(
        bob.state_directory, receive_directory=bob.receive_directory, **options
    ) as receiver:
        wait_for_event(receiver, events.Registered)
        for name in ("first", "second"):
            caller.send_file("bob", path, name)
        assert wait_for_event(caller, events.TransferFailed).reason == reason


def test_edited_file_does_not_get_the_completion_of_the_earlier_run(alice, callee, tmp_path):
    path = tmp_path / "map.bin"
    for content, expected_type in (
        (b"a", events.TransferCompleted),
        (b"bb", events.TransferFailed),
    ):
        path.write_bytes(content)
        with roamlink.Endpoint(alice.state_directory) as endpoint:
            endpoint.send_file("bob", path)
            result_types = (events.TransferCompleted, events.TransferFailed)
            assert isinstance(wait_for_event(endpoint, result_types), expected_type)


def test_reopened_stream_has_no_stale_writable_event(alice):
    for size in (1000, 2000):
        with roamlink.Endpoint(
            state_directory=alice.state_directory, discovers_links=False
        ) as endpoint:
            time.sleep(0.3)  # A stored stream resumes by itself, and raises an event.
            stream = endpoint.open_stream("bob", "log")
            endpoint.sync_transfers()
            while (offset := wait_for_event(endpoint, events.StreamWritable).offset_bytes) < size:
                stream.write_stream(offset, bytes(size - offset))


def test_failure_that_is_not_taken_before_a_close_is_reported_by_the_next_run(alice, tmp_path):
    with roamlink.Endpoint(
        state_directory=alice.state_directory, discovers_links=False
    ) as endpoint:
        endpoint.send_file("bob", tmp_path / "missing")
        endpoint.sync_transfers()
    for expected_count in (1, 0):
        with roamlink.Endpoint(
            state_directory=alice.state_directory, discovers_links=False
        ) as endpoint:
            endpoint.sync_transfers()
            taken = iter(lambda: endpoint.wait_event(0), None)
            assert sum(isinstance(each, events.TransferFailed) for each in taken) == expected_count


def test_sync_transfers_tells_whether_a_submission_is_stored(alice, bob, caller, tmp_path):
    bob.start_up().terminate()
    (tmp_path / "map.bin").write_bytes(bytes(10))
    record_directory = alice.state_directory / "transfers"
    caller.send_file("bob", tmp_path / "map.bin", "first")
    caller.sync_transfers()
    assert list_stored_names(alice) == ["first"]
    record_directory.rename(tmp_path / "moved")
    record_directory.touch()
    caller.send_file("bob", tmp_path / "map.bin", "second")
    with pytest.raises(roamlink.RoamlinkError, match="second"):
        caller.sync_transfers()


def test_stream_delivers_its_bytes_in_order(caller, callee):
    data = random.Random(2).randbytes(100_000)
    stream = caller.open_stream("bob", "log")
    offset = 0
    while offset < len(data):
        wait_for_event(caller, events.StreamWritable)
        offset += stream.write_stream(offset, data[offset:])
    stream.finish_stream()

    incoming = callee.get_transfer(wait_for_event(callee, events.IncomingStream).transfer)
    received, is_end = b"", False
    while not is_end:
        incoming.read_stream(len(received), 30_000)
        chunk = wait_for_event(callee, events.StreamData)
        received, is_end = received + chunk.data, chunk.is_end
    assert received == data


def test_lookup_gives_a_record_or_a_status(caller, callee):
    lookup_id = caller.start_lookup("bob")
    result = wait_for_event(caller, events.LookupCompleted)
    assert (result.lookup, result.status, result.is_stale) == (lookup_id, Status.OK, False)
    assert result.candidates[0].address.startswith("127.0.0.1:")
    caller.start_lookup("nobody")
    assert wait_for_event(caller, events.LookupCompleted).status == Status.NOT_FOUND


@pytest.mark.parametrize(
    ("time_factor", "max_error_s"), [(0, 0.001), (1000, 0.001), (1, 1.001), (1, 1e12)]
)
def test_time_reference_out_of_range_is_refused(stopped_pool, time_factor, max_error_s):
    with roamlink.Endpoint(stopped_pool.add_device("alice").state_directory) as endpoint:
        endpoint.set_time_reference(time.time(), 0.001)
        with pytest.raises(roamlink.RoamlinkError, match="years 2020 to 2099") as error:
            endpoint.set_time_reference(time.time() * time_factor, max_error_s)
        assert error.value.status == Status.INVALID_ARGUMENT


def test_close_wakes_a_waiting_thread(stopped_pool):
    endpoint = roamlink.Endpoint(stopped_pool.add_device("alice").state_directory)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(endpoint.wait_event)
        endpoint.close()
        assert future.exception(20).status == Status.CLOSED


def test_bad_arguments_raise(alice, caller):
    with pytest.raises(roamlink.RoamlinkError) as error:
        roamlink.Endpoint(alice.state_directory)
    assert error.value.status == Status.ALREADY_EXISTS
    with pytest.raises(ValueError, match="null character"):
        caller.open_call("bob\0x")
    with pytest.raises(ValueError, match="port"):
        roamlink.Endpoint(alice.state_directory, port=70_000)
    with pytest.raises(roamlink.RoamlinkError, match="radio"):
        caller.add_link("x", "radio")


def test_unreferenced_endpoint_releases_its_state_directory(alice):
    for _ in range(2):
        assert roamlink.Endpoint(alice.state_directory).name == "alice"


def test_excluded_link_is_not_registered(alice, callee):
    with pytest.raises(TypeError, match="excluded_links must be a list"):
        roamlink.Endpoint(alice.state_directory, excluded_links="l*")
    options = {"uses_tcp_fallback": False, "uses_port_mapping": False, "metered_links": ["lte*"]}
    with roamlink.Endpoint(alice.state_directory, excluded_links=["l*"], **options) as endpoint:
        endpoint.add_link("own", "wired", addresses=["127.0.0.2:0"])
        wait_for_event(endpoint, events.Registered)
        callee.start_lookup("alice")
        candidates = wait_for_event(callee, events.LookupCompleted).candidates
    hosts = [entry.address.partition(":")[0] for entry in candidates if entry.kind == "host"]
    assert hosts == ["127.0.0.2"]


def test_group_call_names_speakers_and_members(caller, callee):
    with pytest.raises(roamlink.RoamlinkError, match="limit of 64"):
        caller.open_group_call([f"phone{index}" for index in range(64)])
    group = caller.open_group_call(["absent"], deadline_s=1)
    group.add_member("bob")
    group.remove_member("absent")
    incoming = wait_for_event(callee, events.IncomingCall)
    assert (incoming.peer, incoming.is_group) == ("alice", True)
    joined = callee.get_group_call(incoming.call)

    assert exchange_frame(joined, group, b"copy").speaker == "bob"
    expected = [roamlink.Member("bob", "connected", "", can_hear=True)]
    wait_until(lambda: group.list_members() == expected, "the member's status")
    joined.close()
    while (event := wait_for_event(caller, events.GroupMember)).reason != "peer_close":
        pass
    assert (event.peer, event.state, event.can_hear) == ("bob", "left", False)


def test_link_whose_socket_is_refused_is_not_added(alice, callee, caplog):
    def bind_socket(link_name, _):
        if link_name == "lost":
            raise OSError("the network is gone")

    options = {"discovers_links": False, "bind_socket": bind_socket}
    with roamlink.Endpoint(alice.state_directory, **options) as caller:
        with pytest.raises(roamlink.RoamlinkError, match="bind_socket refused"):
            caller.add_link("lost", "cellular", addresses=["127.0.0.1:0"])
        assert "the network is gone" in caplog.text
        caller.add_link("lte", "cellular", addresses=["127.0.0.1:0"])
        call = caller.open_call("bob")
        answered = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
        exchange_frame(call, answered, b"over the remaining link")
        assert {path.link for path in caller.list_paths("bob")} == {"lte"}


def test_add_link_after_close_fails_as_closed(alice):
    endpoint = roamlink.Endpoint(
        alice.state_directory, discovers_links=False, bind_socket=lambda _name, _socket: None
    )
    endpoint.close()
    with pytest.raises(roamlink.RoamlinkError) as failure:
        endpoint.add_link("lo", "wifi", addresses=["127.0.0.1:0"])
    assert failure.value.status == roamlink.Status.CLOSED
