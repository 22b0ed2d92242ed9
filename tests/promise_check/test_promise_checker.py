"""Each check of promise_check fires on a planted bug, and on nothing else."""

from dataclasses import replace

import pytest

from lab.stream_report import FrameRecord
from promise_check.check_groups import list_member_runs
from promise_check.checker import check_history
from promise_check.history import (
    CallRecord,
    CommandRun,
    DiskSample,
    Fault,
    FaultKind,
    HandshakeSample,
    History,
    Stall,
    StrayPacket,
    StreamRecord,
    TransferRecord,
)
from promise_check.merge import list_disk_samples

FRAME_RATE = 50
END_TIME = 100
OLD_ADDRESS = "198.18.0.1"


def make_event(name, time, **fields):
    return {"event": name, "lab_time": time, **fields}


def make_lookup(time, version, *, address="10.0.0.2", duration_s=0.1, **fields):
    answer = {
        "peer": "bob",
        "version": version,
        "stale": False,
        "age_ms": 0,
        "candidates": [{"kind": "host", "address": f"{address}:1"}],
        "lab_time": time + duration_s,
    }
    return CommandRun("alice", "bob", time, time + duration_s, [answer | fields], 0)


def make_stray_packet(time, destination=OLD_ADDRESS, has_plaintext=False):
    return StrayPacket(time, "198.18.0.2", destination, b"abcd", has_plaintext)


def get_received(history):
    return history.calls[0].streams[0].received


def drop_frames(history, start_time, end_time):
    received = get_received(history)
    received[:] = [frame for frame in received if not start_time <= frame.time < end_time]


def skip_frames(history, start_time, end_time, is_skipped):
    """`is_skipped` takes a frame's index."""
    received = get_received(history)
    received[:] = [
        frame
        for frame in received
        if not (start_time <= frame.time < end_time and is_skipped(int(frame.data)))
    ]


def lose_frame_at_random(history, time, link="alice/wlan0", is_uplink=True):
    history.random_losses[link, is_uplink].append((time, time))
    drop_frames(history, time + 0.02, time + 0.04)


def fail_all_links(history, start_time, end_time):
    for link in history.link_names["bob"]:
        history.add_fault(Fault(FaultKind.LINK_OUTAGE, link, start_time, end_time))
    drop_frames(history, start_time, end_time + 0.2)


def close_call(history, time):
    run = history.calls[0].runs[0]
    run.events.append(make_event("call_closed", time, reason="hold_expired"))
    run.end_time, run.exit_status = time, 1


def delay_last_frame(history, delay_s):
    received = get_received(history)
    received[-1] = replace(received[-1], time=received[-1].time + delay_s)


def restart_transfer(history):
    history.transfers[0].runs[0].events.insert(
        2, make_event("transfer_started", 13, offset_bytes=0)
    )


@pytest.fixture
def history():
    """A correct run: one call with a failover, one transfer, two updates and a takeover."""
    sent = [
        FrameRecord(index / FRAME_RATE, str(index).encode())
        for index in range(END_TIME * FRAME_RATE)
    ]
    received = [FrameRecord(frame.time + 0.03, frame.data) for frame in sent]
    call_run = CommandRun("alice", "bob", 0, events=[make_event("call_connected", 0)])
    send_events = [
        make_event("transfer_started", 10, offset_bytes=0),
        make_event("progress", 11, acknowledged_bytes=600),
        make_event("transfer_completed", 15),
    ]
    send_run = CommandRun("alice", "bob", 10, 15, send_events, 0)
    up_events = [
        make_event("registered", 1, version=1),
        make_event("registered", 30, version=2),
        make_event("file_received", 15, path="inbox/map"),
    ]
    history = History(
        end_time=END_TIME,
        server_names=["server1", "server2", "server3"],
        link_names={name: [f"{name}/wlan0", f"{name}/lte0"] for name in ("alice", "bob")},
        host_addresses={"alice": {"10.0.0.1"}, "bob": {"10.0.0.2", "10.0.1.2"}},
        daemon_runs=[CommandRun("bob", "", 0, events=up_events)],
        calls=[
            CallRecord("alice", "bob", [call_run], [StreamRecord("alice", "bob", sent, received)])
        ],
        handshake_samples=[HandshakeSample("alice", "bob", time, time, 1) for time in (10, 30)],
        transfers=[
            TransferRecord(
                "alice", "bob", "map", 1000, "a", [send_run], [DiskSample(12, 600)], ["a"]
            )
        ],
        lookups=[make_lookup(5, 1), make_lookup(31, 2)],
        takeover_times={OLD_ADDRESS: 20},
        stray_packets=[make_stray_packet(20.01), make_stray_packet(20.3)],
    )
    history.add_fault(Fault(FaultKind.LINK_OUTAGE, "bob/wlan0", 20, 25))
    drop_frames(history, 20, 20.3)
    return history


def get_violated_checks(history):
    return {finding.check for finding in check_history(history).violations}


def kill_two_servers(history, start_time, end_time):
    for name in history.server_names[:2]:
        history.add_fault(Fault(FaultKind.KILL, name, start_time, end_time))


def fail_wifi(history, time):
    """The gap is 400 ms."""
    history.add_fault(Fault(FaultKind.LINK_OUTAGE, "bob/wlan0", time, time + 2))
    drop_frames(history, time, time + 0.4)


def add_failed_lookup(history, error_output):
    kill_two_servers(history, 39, 41)
    history.lookups.append(CommandRun("alice", "bob", 40, 41, [], 1, error_output))


def add_stale_lookup(history, age_ms):
    kill_two_servers(history, 39, 41)
    history.lookups.append(make_lookup(40, 1, stale=True, age_ms=age_ms))


def add_send_event(history, event):
    history.transfers[0].runs[0].events.insert(2, event)


def set_targets(history, *targets):
    """Each of alice's targets is a time and a bitrate."""
    history.calls[0].is_elastic = True
    events = [make_event("target_bitrate", time, bits_per_s=bitrate) for time, bitrate in targets]
    history.daemon_runs.append(CommandRun("alice", "", 0, events=events))


def throttle_links(history, links, start_time, end_time):
    for link in links:
        history.add_fault(Fault(FaultKind.THROTTLE, link, start_time, end_time))


def throttle_uplinks(history, start_time, end_time):
    """Half a second of frames is lost while the target falls."""
    throttle_links(history, history.link_names["alice"], start_time, end_time)
    set_targets(history, (start_time + 0.3, 8000), (end_time + 4.9, 32_000))
    drop_frames(history, start_time + 0.1, start_time + 0.6)


def join_group(history, owner, *events):
    """Make the call one of a group. `events` are those of alice, its caller."""
    call = history.calls[0]
    call.group_owner = owner
    events = [make_event("member", 0, peer="bob", state="connected", reason=""), *events]
    history.daemon_runs.append(CommandRun("alice", "", 0, events=events))
    call.runs = list_member_runs(history, call)


def remove_bob(history, last_delivery_time):
    join_group(
        history,
        "alice",
        make_event("member_removed", 50, peer="bob"),
        make_event("member_excluded", 50.001, peer="bob"),
        make_event("member", 50.002, peer="bob", state="left", reason="local_close"),
        make_event("member_added", 53, peer="bob"),
        make_event("member", 53.3, peer="bob", state="connected", reason=""),
    )
    drop_frames(history, last_delivery_time, 53.1)


def add_owners_removal(history, addition_time):
    """Carol removes bob at 50 s."""
    history.link_names["carol"] = ["carol/wlan0"]
    events = [
        make_event("member_removed", 50, peer="bob"),
        make_event("member_added", addition_time, peer="bob"),
    ]
    history.daemon_runs.append(CommandRun("carol", "", 0, events=events))


def close_after_owners_change(history, close_time):
    """Carol is out of reach until 52 s, and bob's call from 51 s closes at `close_time`."""
    add_owners_removal(history, 50.1)
    history.add_fault(Fault(FaultKind.LINK_OUTAGE, "carol/wlan0", 49, 52))
    join_group(
        history,
        "carol",
        make_event("member", 50.5, peer="bob", state="disconnected", reason="peer_close"),
        make_event("member", 51, peer="bob", state="connected", reason=""),
        make_event("member", close_time, peer="bob", state="left", reason="local_close"),
        make_event("member", close_time + 1, peer="bob", state="connected", reason=""),
    )


def lose_frame_after_failure_in_silence(history, loss_time, fault_time=51):
    """Alice is silent from 45 to 53 s, and Bob's Wi-Fi fails at `fault_time`."""
    sent = history.calls[0].streams[0].sent
    sent[:] = [frame for frame in sent if not 45 <= frame.time < 53]
    drop_frames(history, 45.02, 53.02)
    history.add_fault(Fault(FaultKind.LINK_OUTAGE, "bob/wlan0", fault_time, 60))
    drop_frames(history, loss_time + 0.02, loss_time + 0.04)


def add_stream(history, *events, is_delivered=True):
    """`events` follow the writer's report that 500 bytes are stored."""
    history.link_names |= {phone: [f"{phone}/wlan0"] for phone in ("writer", "reader")}
    events = [make_event("stream_stored", 10, offset=500), *events]
    if is_delivered:
        events += [make_event("stream_completed", 20), make_event("stream_ended", 21, transfer=1)]
    events = [event | {"stream": "log"} for event in events]
    history.daemon_runs.append(CommandRun("writer", "", 0, events=events))


PLANTED_BUGS = {
    "no_crash": lambda h: setattr(h.daemon_runs[0], "exit_status", -11),
    "recorder": lambda h: h.recorder_errors.append((5, "a traceback")),
    "p1.ciphertext": lambda h: h.stray_packets.append(make_stray_packet(20.3, has_plaintext=True)),
    "p1.lease": lambda h: h.stray_packets.append(make_stray_packet(5, "203.0.113.9")),
    "p1.stop_after_unanswered": lambda h: h.stray_packets.append(make_stray_packet(20.4)),
    "p1.stop_after_change": lambda h: setattr(h, "stray_packets", [make_stray_packet(25.1)]),
    "p1.right_device": lambda h: get_received(h).append(FrameRecord(99, b"another call")),
    "p1.removed_member": lambda h: remove_bob(h, 50.06),
    "p2.no_duplicate": lambda h: get_received(h).append(get_received(h)[-1]),
    "p2.in_order": lambda h: get_received(h).append(get_received(h).pop(-2)),
    "p2.deadline": lambda h: delay_last_frame(h, 0.082),
    "p2.never_stale": lambda h: delay_last_frame(h, 2),
    "p2.gap": lambda h: drop_frames(h, 20.3, 20.32),
    "p2.needless_loss": lambda h: skip_frames(h, 40, 50, lambda index: index % 20 == 0),
    "p2.no_handshake": lambda h: h.handshake_samples.append(
        HandshakeSample("alice", "bob", 40, 40, 2)
    ),
    "p2.bitrate_in_range": lambda h: set_targets(h, (40, 7600), (41, 32_000)),
    "p2.bitrate_recovers": lambda h: set_targets(h, (40, 8000), (42, 24_000), (45.1, 32_000)),
    "p2.bitrate_fits_link": lambda h: (
        throttle_uplinks(h, 50, 60),
        skip_frames(h, 50.6, 60, lambda index: index % 8 == 0),
    ),
    "p3.resume": restart_transfer,
    "p3.stream_content": lambda h: add_stream(h, make_event("stream_read", 11, is_correct=False)),
    "p3.stream_resume": lambda h: add_stream(h, make_event("stream_stored", 11, offset=499)),
    "p3.stream_once": lambda h: add_stream(h, make_event("stream_ended", 22, transfer=2)),
    "p3.stream_completes": lambda h: add_stream(
        h, make_event("stream_completed", 11), is_delivered=False
    ),
    "p3.progress": lambda h: add_send_event(h, make_event("progress", 13, acknowledged_bytes=599)),
    "p3.data_lost": lambda h: add_send_event(
        h, make_event("receiver_data_lost", 13, offset_bytes=0)
    ),
    "p3.on_disk": lambda h: h.transfers[0].disk_samples.append(DiskSample(13, 599)),
    "p3.completes": lambda h: h.transfers[0].runs[0].events.pop(),
    "p3.content": lambda h: setattr(h.transfers[0], "delivered_hashes", ["b"]),
    "p3.exactly_once": lambda h: h.transfers[0].delivered_hashes.append("a"),
    "p3.announced": lambda h: h.daemon_runs[0].events.pop(),
    "p4.versions_increase": lambda h: h.daemon_runs[0].events.append(
        make_event("registered", 50, version=2)
    ),
    "p4.acknowledged_is_visible": lambda h: h.lookups.append(make_lookup(30.01, 1)),
    "p4.reads_increase": lambda h: h.lookups.extend([make_lookup(40, 3), make_lookup(41, 2)]),
    "p4.stale_age": lambda h: add_stale_lookup(h, age_ms=9000),
    "p4.one_content": lambda h: h.lookups.append(make_lookup(40, 2, address="10.0.1.2")),
    "p4.right_record": lambda h: h.lookups.append(make_lookup(40, 3, address="10.0.0.1")),
    "p4.refusal_is_not_not_found": lambda h: add_failed_lookup(h, "it has never registered"),
    "p4.available": lambda h: h.lookups.append(make_lookup(40, 2, stale=True)),
    "p4.lookup_time": lambda h: h.lookups.append(make_lookup(40, 2, duration_s=1.1)),
    "p5.hold": lambda h: (fail_all_links(h, 50, 80), close_call(h, 79)),
    "p5.resume": lambda h: (fail_all_links(h, 50, 60), drop_frames(h, 60, 67)),
    "p5.connects": lambda h: h.calls[0].runs.clear(),
}

GAPS_WITH_A_REMAINING_PATH = {
    "just after the standby's NAT rebind": lambda h: (
        h.add_fault(Fault(FaultKind.LINK_OUTAGE, "bob/lte0", 49.7, 49.8)),
        fail_wifi(h, 50),
    ),
    "just after audio resumed": lambda h: (fail_all_links(h, 45, 49.5), fail_wifi(h, 50)),
    "just after the call connected": lambda h: fail_wifi(h, 1),
    "while two servers are down": lambda h: (kill_two_servers(h, 48, 55), fail_wifi(h, 50)),
    "on a shared mesh": lambda h: (
        h.mesh_pairs.extend([("alice", "bob"), ("bob", "alice")]),
        fail_all_links(h, 50, 51),
    ),
    "after a throttle": lambda h: (throttle_uplinks(h, 40, 49), drop_frames(h, 50, 50.4)),
    "continuing after a throttle": lambda h: (
        throttle_uplinks(h, 40, 49),
        drop_frames(h, 48.9, 49.4),
    ),
    "while the receiver's uplinks are throttled": lambda h: (
        throttle_links(h, h.link_names["bob"], 45, 55),
        drop_frames(h, 50, 50.4),
    ),
    "while one of the sender's uplinks is throttled": lambda h: (
        throttle_links(h, ["alice/lte0"], 45, 55),
        drop_frames(h, 50, 50.4),
    ),
    "in a member's call that an earlier change closes": lambda h: (
        close_after_owners_change(h, 55),
        drop_frames(h, 53, 53.4),
    ),
    "in a call that connected during a restart": lambda h: (
        h.add_fault(Fault(FaultKind.KILL, "alice", -3, 0.05)),
        fail_wifi(h, 50),
    ),
    "with no fault": lambda h: drop_frames(h, 50, 50.4),
    "every third frame is skipped": lambda h: skip_frames(h, 0, 100, lambda index: index % 3 == 0),
    "four frames in five are skipped after a link fails": lambda h: (
        h.add_fault(Fault(FaultKind.LINK_OUTAGE, "bob/wlan0", 50, 60)),
        skip_frames(h, 50, 52, lambda index: index % 5 != 0),
    ),
    "nine on-time frames after the longest gap": lambda h: drop_frames(h, 20.48, 20.5),
    "frames are skipped after an outage": lambda h: (
        fail_all_links(h, 45, 49),
        skip_frames(h, 49, 51, lambda index: index % 2 == 0),
    ),
    "a random loss during a gap": lambda h: (
        h.random_losses["alice/wlan0", True].append((49.9, 50.5)),
        fail_wifi(h, 50),
    ),
}

NEEDLESS_LOSSES = {
    "one frame": lambda h: drop_frames(h, 50, 50.02),
    "second frame after a failure in a silence": lambda h: lose_frame_after_failure_in_silence(
        h, 53.02
    ),
    "at the start of the receiver's throttle": lambda h: (
        throttle_links(h, h.link_names["bob"], 50, 55),
        drop_frames(h, 50.1, 50.12),
    ),
    "400 ms into a talkspurt": lambda h: lose_frame_after_failure_in_silence(h, 53.4),
    "over 6 s after a failure": lambda h: lose_frame_after_failure_in_silence(h, 53.04, 46.9),
    "long after the failover": lambda h: drop_frames(h, 23, 23.02),
    "random loss in the other direction": lambda h: lose_frame_at_random(h, 50, is_uplink=False),
    "random loss after the deadline": lambda h: (
        h.random_losses["alice/wlan0", True].append((50.1, 50.1)),
        drop_frames(h, 50, 50.02),
    ),
}

PERMITTED_BEHAVIORS = {
    "gap when only two servers fail": lambda h: (
        kill_two_servers(h, 50, 55),
        drop_frames(h, 50, 51),
    ),
    "delay within the clock error": lambda h: (
        setattr(h, "clock_error_ms", 2.1),
        delay_last_frame(h, 0.082),
    ),
    "random losses in close succession": lambda h: [
        lose_frame_at_random(h, time) for time in (50, 50.16, 50.32, 50.48)
    ],
    "random loss on the receiver's downlink": lambda h: lose_frame_at_random(
        h, 50, "bob/lte0", is_uplink=False
    ),
    "ten on-time frames between two failovers": lambda h: (
        h.add_fault(Fault(FaultKind.KILL, "server1", 20.45, 22)),
        drop_frames(h, 20.5, 20.6),
    ),
    "low target while the uplink is slow": lambda h: throttle_uplinks(h, 50, 60),
    "second decrease of the target": lambda h: set_targets(
        h, (40, 16_000), (44, 8000), (48, 32_000)
    ),
    "first frame after a failure in a silence": lambda h: lose_frame_after_failure_in_silence(
        h, 53
    ),
    "300 ms lost after a throttle": lambda h: (
        throttle_uplinks(h, 40, 49),
        drop_frames(h, 48.9, 49.3),
    ),
    "close by a change in transit": lambda h: close_after_owners_change(h, 57.9),
    "unchanged": lambda h: None,
    "stream that restarts after a disk loss": lambda h: (
        h.add_fault(Fault(FaultKind.KILL_OLD_DISK, "writer", 10.2, 10.8)),
        add_stream(h, make_event("stream_stored", 11, offset=0)),
    ),
    "stream in progress at the end": lambda h: add_stream(
        h, make_event("stream_stored", 90, offset=600), is_delivered=False
    ),
    "gap without a path": lambda h: fail_all_links(h, 50, 80),
    "close after the hold": lambda h: (fail_all_links(h, 50, 90), close_call(h, 86)),
    "refusal without a quorum": lambda h: add_failed_lookup(h, "no server answered"),
    "stale answer with its age": lambda h: add_stale_lookup(h, age_ms=10_001),
    "restart after the sender lost its disk": lambda h: (
        h.add_fault(Fault(FaultKind.KILL_EMPTY_DISK, "alice", 12, 12.5)),
        restart_transfer(h),
        h.calls.clear(),
    ),
}


@pytest.mark.parametrize("check", PLANTED_BUGS)
def test_planted_bug_violates_only_its_check(history, check):
    PLANTED_BUGS[check](history)
    assert get_violated_checks(history) == {check}


@pytest.mark.parametrize("situation", GAPS_WITH_A_REMAINING_PATH)
def test_gap_limit_applies_whenever_a_path_remains(history, situation):
    GAPS_WITH_A_REMAINING_PATH[situation](history)
    assert get_violated_checks(history) == {"p2.gap"}


@pytest.mark.parametrize("situation", NEEDLESS_LOSSES)
def test_loss_that_the_network_did_not_cause_is_a_violation(history, situation):
    NEEDLESS_LOSSES[situation](history)
    assert get_violated_checks(history) == {"p2.needless_loss"}


@pytest.mark.parametrize("behavior", PERMITTED_BEHAVIORS)
def test_permitted_behavior_is_no_violation(history, behavior):
    PERMITTED_BEHAVIORS[behavior](history)
    assert get_violated_checks(history) == set()


@pytest.mark.parametrize(("paused_server", "is_violation"), [("server1", False), ("server2", True)])
def test_pause_explains_late_media_only_from_that_relay(history, paused_server, is_violation):
    history.servers_by_address = {"198.18.0.2": "server1"}
    history.add_fault(Fault(FaultKind.PAUSE, paused_server, 20.2, 20.39))
    history.stray_packets.append(make_stray_packet(20.4))
    assert bool(get_violated_checks(history)) == is_violation


def test_pause_explains_no_media_beyond_the_relays_age_limit(history):
    history.servers_by_address = {"198.18.0.2": "server1"}
    history.add_fault(Fault(FaultKind.PAUSE, "server1", 20.2, 20.99))
    history.stray_packets.append(make_stray_packet(21.0))
    assert get_violated_checks(history) == {"p1.stop_after_unanswered"}


def test_stray_media_is_timed_across_the_relays_that_forward_it(history):
    history.stray_packets.append(StrayPacket(20.5, "198.18.0.3", OLD_ADDRESS, b"abcd", False))
    assert get_violated_checks(history) == {"p1.stop_after_unanswered"}


def test_paused_relay_explains_no_stray_media_of_another_source(history):
    history.servers_by_address = {"198.18.0.3": "server1"}
    history.add_fault(Fault(FaultKind.PAUSE, "server1", 20.1, 20.4))
    history.stray_packets.append(make_stray_packet(20.38))
    history.stray_packets.append(StrayPacket(20.4, "198.18.0.3", OLD_ADDRESS, b"abcd", False))
    assert get_violated_checks(history) == {"p1.stop_after_unanswered"}


def test_pause_that_begins_at_the_end_of_stray_media_explains_none_of_it(history):
    history.servers_by_address = {"198.18.0.2": "server1"}
    history.add_fault(Fault(FaultKind.PAUSE, "server1", 21.49, 24))
    history.stray_packets.append(make_stray_packet(21.5))
    assert get_violated_checks(history) == {"p1.stop_after_unanswered"}


def test_removed_member_may_hear_the_frames_in_flight(history):
    remove_bob(history, 50.04)
    assert get_violated_checks(history) == set()


@pytest.mark.parametrize(
    ("outage_end_time", "last_send_time", "checks"),
    [
        (10, 50.98, set()),
        (10, 51.02, {"p1.removed_member"}),
        (52, 57.98, set()),
        (52, 58.02, {"p1.removed_member"}),
    ],
)
def test_speaker_must_apply_a_removal_once_the_owner_reaches_it(
    history, outage_end_time, last_send_time, checks
):
    add_owners_removal(history, 60)
    history.add_fault(Fault(FaultKind.LINK_OUTAGE, "carol/wlan0", 9, outage_end_time))
    join_group(history, "carol")
    drop_frames(history, last_send_time + 0.04, 60.04)
    assert get_violated_checks(history) == checks


def test_owners_change_explains_no_close_after_its_deadline(history):
    close_after_owners_change(history, 58.1)
    assert get_violated_checks(history) == {"p5.hold"}


@pytest.mark.parametrize(("is_owner_killed", "checks"), [(False, {"p5.hold"}), (True, set())])
def test_members_stay_connected_until_the_owner_ends_the_call(history, is_owner_killed, checks):
    history.link_names["carol"] = ["carol/wlan0"]
    if is_owner_killed:
        history.add_fault(Fault(FaultKind.KILL, "carol", 89, 90))
    join_group(history, "carol", make_event("call_closed", 90, reason="peer_restarted"))
    drop_frames(history, 90, END_TIME + 1)
    assert get_violated_checks(history) == checks


@pytest.mark.parametrize(("send_duration_s", "checks"), [(2, set()), (0.001, {"p2.never_stale"})])
def test_senders_pause_explains_a_late_frame_only_inside_send_frame(
    history, send_duration_s, checks
):
    history.calls[0].is_elastic = True
    history.add_fault(Fault(FaultKind.PAUSE, "alice", 99.98, 102))
    history.send_durations_s[get_received(history)[-1].data] = send_duration_s
    delay_last_frame(history, 2)
    assert get_violated_checks(history) == checks


@pytest.mark.parametrize("pause_duration_s", [0, 0.5])
def test_blocking_send_frame_explains_no_late_frame(history, pause_duration_s):
    history.add_fault(Fault(FaultKind.PAUSE, "alice", 100, 100 + pause_duration_s))
    history.send_durations_s[get_received(history)[-1].data] = 2
    delay_last_frame(history, 2)
    assert get_violated_checks(history) == {"p2.never_stale"}


def test_scan_that_began_before_the_send_can_complete_a_file(history):
    scans = [
        {"time": 9.96, "complete": ["map"], "partial": {}},
        {"time": 16, "complete": [], "partial": {}},  # A scan lists each file once.
    ]
    transfer = history.transfers[0]
    transfer.disk_samples = list_disk_samples(transfer, scans)
    assert get_violated_checks(history) == set()

    transfer.disk_samples = list_disk_samples(transfer, scans[1:])
    assert get_violated_checks(history) == {"p3.on_disk"}


@pytest.mark.parametrize(("stall_ms", "is_violation"), [(19, True), (21, False)])
def test_stall_explains_only_an_excess_of_its_own_length(history, stall_ms, is_violation):
    drop_frames(history, 20.3, 20.32)
    history.stalls.append(Stall("alice", 20.1, 20.2, stall_ms))
    verdict = check_history(history)
    assert (len(verdict.violations), len(verdict.stalled)) == (is_violation, not is_violation)
