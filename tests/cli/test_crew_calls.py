"""Who hears whom when the calls of several commands and devices meet."""

import time

import numpy as np
import pytest

from lab.process import wait_until
from tests.support.audio_signals import measure_amplitudes, measure_tone_duration_s, write_tone

TONE_AMPLITUDE = 0.3


@pytest.fixture
def tone(tmp_path):
    return write_tone(tmp_path / "tone.wav", 400, 2)


def assert_tone_is_played_once(path):
    """Two copies add up or cancel, by their offset. Lost frames only lower some blocks."""
    amplitudes = measure_amplitudes(path, 400)[-100:]
    assert 0.85 < np.percentile(amplitudes, 80) / TONE_AMPLITUDE < 1.15


def test_declined_call_reaches_no_member_of_an_answered_group(alice, bob, carol, tone, tmp_path):
    alice_up = alice.start_up()
    bob.start_up("--allow-caller=dispatcher")
    carol_up = carol.start_up("--record-dir", tmp_path)
    bob.start_call("alice", "carol", "--silent")
    alice_up.wait_for_event("group_member")
    alice.run_command("call", "bob", "--input", tone, expected_status=1)
    carol_up.terminate()
    assert measure_tone_duration_s(tmp_path / "bob-1.wav", 400) == 0


def test_unusable_input_hangs_up_no_answered_call(alice, bob, tmp_path):
    up = alice.start_up()
    bob.start_call("alice", "--silent")
    up.wait_for_event("incoming_call")
    (tmp_path / "text.wav").write_text("text")
    alice.run_command("call", "bob", "--input", tmp_path / "text.wav", expected_status=1)
    assert alice.get_status()["peers"][0]["calls"]


def test_everybody_hears_a_speaker_once_after_a_member_rejoins(alice, bob, carol, tone, tmp_path):
    for device in (alice, bob, carol):
        device.start_up()
    speaker = alice.start_call("bob", "carol", "--input", tone, "--loop")
    first_call = bob.start_call("alice", "carol", "--silent")
    carol_call = carol.start_call("alice", "bob", "--output", tmp_path / "carol.wav")
    wait_until(lambda: len(speaker.get_events("call_connected")) >= 2, "both members")
    first_call.terminate()
    speaker.wait_for_event("call_closed")
    bob_call = bob.start_call("alice", "carol", "--output", tmp_path / "bob.wav")
    time.sleep(4)
    for call, name in [(carol_call, "carol.wav"), (bob_call, "bob.wav")]:
        call.terminate()
        assert_tone_is_played_once(tmp_path / name)


def test_microphone_that_serves_two_groups_is_played_once(alice, bob, carol, tmp_path, monkeypatch):
    microphone = write_tone(tmp_path / "microphone.wav", 400, 60)
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(tmp_path / "alsa.conf"))
    (tmp_path / "alsa.conf").write_text(f"""
        pcm.microphone {{ type plug; slave {{ format S16_LE; pcm {{
            type file; slave.pcm {{ type null }}; file "/dev/null"; infile "{microphone}" }} }} }}
    """)
    alice.start_up()
    bob.start_up()
    carol.start_up("--microphone=microphone", "--allow-caller=alice,bob")
    bob.start_call("alice", "carol", "--silent")
    alice.run_command("call", "bob", "carol", "--output", tmp_path / "mix.wav", "--duration=4")
    assert_tone_is_played_once(tmp_path / "mix.wav")


def test_only_connected_member_is_invited_again_after_its_restart(alice, bob):
    up = bob.start_up()
    call = alice.start_call("bob", "nobody", "--silent")
    call.wait_for_event("call_closed")
    up.kill()
    bob.start_up().wait_for_event("incoming_call", timeout_s=60)
    wait_until(lambda: len(call.get_events("call_connected")) == 2, "the second connection")
    assert call.is_running


def test_member_that_was_never_reached_is_a_failure(alice, bob, carol, tone):
    bob.start_up()
    carol.start_up().terminate()
    call = alice.run_command("call", "bob", "carol", "--input", tone, expected_status=1)
    reasons = {event["peer"]: event["reason"] for event in call.get_events("call_closed")}
    assert reasons == {"bob": "local_close", "carol": "peer_unreachable"}


def test_input_waits_for_a_member_that_is_still_connecting(alice, bob, carol, tone, tmp_path):
    up = bob.start_up("--record-dir", tmp_path)
    carol.start_up().pause()
    alice.start_call("bob", "carol", "--input", tone).wait_for_exit()
    amplitudes = measure_amplitudes(up.wait_for_event("call_recorded")["path"], 400)
    assert np.flatnonzero(amplitudes > TONE_AMPLITUDE / 2)[0] / 50 > 0.5


def test_group_call_ends_if_its_lost_member_does_not_return(alice, bob):
    up = bob.start_up()
    call = alice.start_call("bob", "nobody", "--silent")
    up.kill()
    assert call.wait_for_exit(120) == 1


def test_silent_group_is_recorded_although_a_member_declines(alice, bob, carol, tmp_path):
    bob.start_up()
    carol.start_up("--allow-caller=bob")
    options = ["--output", tmp_path / "mix.wav", "--duration=2"]
    alice.run_command("call", "bob", "carol", *options, expected_status=1)
    assert len(measure_amplitudes(tmp_path / "mix.wav", 400)) > 50


def test_member_that_is_not_allowed_gets_no_frame(loopback_pool, alice, bob, carol):
    at_alice, at_bob, at_carol = (loopback_pool.create_bridge() for _ in range(3))
    bob_up = bob.start_up(at_bob.option, "--allow-caller=alice")
    carol.start_up(at_carol.option)
    alice.start_call("bob", "carol", at_alice.option)
    at_alice.wait_for_delivery(at_carol, b"from alice")
    time.sleep(1)
    at_bob.wait_for_delivery(at_alice, b"from bob")
    assert b"from bob" not in at_carol.receive_frames(0.5)
    assert bob_up.wait_for_event("call_declined")["peer"] == "carol"


def test_bridge_forwards_a_speaker_of_two_groups_once(loopback_pool, alice, bob, carol):
    at_carol, at_dave = loopback_pool.create_bridge(), loopback_pool.create_bridge()
    carol.start_up(at_carol.option)
    dave_up = loopback_pool.add_device("dave").start_up(at_dave.option)
    for owner in (alice, bob):
        owner.start_call("carol", "dave", "--silent", "--deadline=1000")

    def count_groups_with_carol():
        events = dave_up.get_events("group_member")
        return len({event["call"] for event in events if event["state"] == "connected"})

    wait_until(lambda: count_groups_with_carol() == 2, "carol in both groups")
    payloads = [b"%d" % (index // 2) for index in range(50)]
    for payload in payloads:
        at_carol.send_frame(payload)
        time.sleep(0.02)
    assert at_dave.receive_frames(1) == payloads


def test_command_between_a_crash_and_the_restart_keeps_the_invitation(alice, bob, carol):
    up = bob.start_up()
    carol.start_up()
    call = alice.start_call("bob", "carol", "--silent")
    up.wait_for_event("incoming_call")
    up.kill()
    other_call = bob.start_call("carol", "--silent")
    call.wait_for_event("call_closed", timeout_s=60)
    time.sleep(2)  # The owner redials after 250 ms.
    other_call.terminate()
    bob.start_up().wait_for_event("incoming_call", timeout_s=60)


def test_members_that_are_restarted_with_sigterm_rejoin(alice, bob, carol):
    ups = [device.start_up() for device in (bob, carol)]
    call = alice.start_call("bob", "carol", "--silent")
    wait_until(lambda: len(call.get_events("call_connected")) == 2, "both members")
    for up in ups:
        up.terminate()
    for device in (bob, carol):
        device.start_up().wait_for_event("incoming_call", timeout_s=20)
    assert [event["reason"] for event in call.get_events("call_closed")] == ["peer_close"] * 2


def test_member_returns_after_the_owner_was_out_of_reach(alice, bob, carol):
    up = bob.start_up()
    carol.start_up()
    call = alice.start_call("bob", "carol", "--silent")
    wait_until(lambda: any(e["can_hear"] for e in up.get_events("group_member")), "both members")
    with call.suspend_process_tree():
        up.wait_for_event("call_closed", timeout_s=90)
    wait_until(lambda: len(up.get_events("incoming_call")) == 2, "a new invitation", timeout_s=60)


def test_offline_member_that_joins_later_is_no_failure(alice, bob, carol):
    bob.start_up()
    carol.start_up().terminate()
    call = alice.start_call("bob", "carol", "--silent")
    assert call.wait_for_event("call_closed", timeout_s=60)["reason"] == "peer_unreachable"
    carol.start_up().wait_for_event("incoming_call", timeout_s=60)
    wait_until(lambda: len(call.get_events("call_connected")) == 2, "carol")
    assert call.terminate() == 0


def test_private_call_to_the_owner_does_not_leave_its_group(alice, bob, carol):
    up = bob.start_up()
    carol.start_up()
    group_call = alice.start_call("bob", "carol", "--silent")
    up.wait_for_event("group_member")
    bob.run_command("call", "alice", "--silent", "--duration=0.5")
    time.sleep(1)
    group_id = group_call.get_events("call_connected")[0]["call"]
    assert group_id not in {event["call"] for event in group_call.get_events("call_closed")}
    assert group_call.terminate() == 0
    assert up.wait_for_event("call_closed")["reason"] == "peer_close"


def start_talking_group(alice, bob, carol, tmp_path, *owner_options):
    """Return the `up` of bob, which has joined the group of alice."""
    alice.start_up(*owner_options)
    carol.start_up()
    up = bob.start_up()
    alice.start_call("bob", "carol", "--input", write_tone(tmp_path / "tone.wav", 400, 2), "--loop")
    up.wait_for_event("group_member")
    return up


def test_private_call_without_up_does_not_leave_the_group(alice, bob, carol, tmp_path):
    start_talking_group(alice, bob, carol, tmp_path).terminate()
    call = bob.start_call("alice", "--silent")
    call.wait_for_event("group_member", timeout_s=60)
    assert call.terminate() == 0
    bob.start_up().wait_for_event("incoming_call", timeout_s=45)


@pytest.mark.parametrize("ends_private_call", [True, False])
def test_second_command_hears_the_owner(alice, bob, carol, tmp_path, ends_private_call):
    start_talking_group(alice, bob, carol, tmp_path)
    private_call = bob.start_call("alice", "--silent")
    output = tmp_path / "heard.wav"
    call = bob.start_call("alice", "carol", "--output", output, "--duration=3")
    if ends_private_call:
        assert private_call.terminate() == 0
    call.wait_for_success()
    assert measure_tone_duration_s(output, 400) > 1


def test_declined_call_to_the_owner_exits_and_keeps_the_output(alice, bob, carol, tmp_path):
    up = start_talking_group(alice, bob, carol, tmp_path, "--allow-caller=carol")
    output = tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    call = bob.start_command("call", "alice", "--output", output)
    assert call.wait_for_exit() == 1
    assert [event["reason"] for event in call.get_events("call_closed")] == ["declined"]
    assert output.read_bytes() == b"an earlier recording"
    assert up.get_events("call_closed") == []


def test_call_is_declined_if_the_callee_cannot_open_its_media(alice, bob, tmp_path):
    bob.start_up("--record-dir", tmp_path / "recordings")
    (tmp_path / "recordings").rmdir()
    call = alice.start_command("call", "bob", "--silent")
    assert call.wait_for_exit() == 1
    assert call.get_events("call_closed")[0]["reason"] == "declined"


def test_second_command_hears_a_two_party_caller(alice, bob, tmp_path):
    alice.start_up()
    bob.start_up()
    alice.start_call("bob", "--input", write_tone(tmp_path / "tone.wav", 400, 2), "--loop")
    bob.start_call("alice", "--silent")
    output = tmp_path / "heard.wav"
    bob.run_command("call", "alice", "--output", output, "--duration=3")
    assert measure_tone_duration_s(output, 400) > 1


def test_failed_group_call_beside_another_group_keeps_the_output(
    loopback_pool, alice, bob, carol, tmp_path
):
    start_talking_group(alice, bob, carol, tmp_path, "--allow-caller=carol")
    output = tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    loopback_pool.add_device("dave").start_up().terminate()
    assert bob.start_command("call", "alice", "dave", "--output", output).wait_for_exit(60) == 1
    assert output.read_bytes() == b"an earlier recording"


def test_private_call_does_not_leave_a_group_of_excluded_members(alice, bob, carol):
    alice.start_up()
    carol.start_up()
    up = bob.start_up("--allow-caller=alice")
    group_call = alice.start_call("bob", "carol", "--silent")
    up.wait_for_event("call_declined")
    # Longer than the 5 s for which a group waits for its member list.
    bob.run_command("call", "alice", "--silent", "--duration=7")
    time.sleep(1)
    group_id = group_call.get_events("call_connected")[0]["call"]
    assert group_id not in {event["call"] for event in group_call.get_events("call_closed")}


@pytest.mark.parametrize("is_silent", [True, False])
def test_declined_call_beside_a_two_party_call_keeps_the_output(
    alice, bob, tone, tmp_path, is_silent
):
    alice.start_up("--allow-caller=carol")
    up = bob.start_up()
    call = alice.start_call("bob", *(["--silent"] if is_silent else ["--input", tone, "--loop"]))
    up.wait_for_event("incoming_call")
    output = tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    bob.run_command("call", "alice", "--output", output, "--duration=3", expected_status=1)
    assert output.read_bytes() == b"an earlier recording"
    assert call.terminate() == 0
    assert up.wait_for_event("call_closed")["reason"] == "peer_close"


def test_declined_call_records_a_two_party_call_to_a_new_file(alice, bob, tone, tmp_path):
    alice.start_up("--allow-caller=carol")
    up = bob.start_up()
    alice.start_call("bob", "--input", tone, "--loop", "--deadline=1000")
    up.wait_for_event("incoming_call")
    output = tmp_path / "answer.wav"
    bob.run_command("call", "alice", "--output", output, "--duration=3", expected_status=1)
    assert measure_tone_duration_s(output, 400) > 1


@pytest.mark.parametrize("other_members", [[], ["carol"]], ids=["two_party", "group"])
def test_second_command_records_the_whole_message(alice, bob, carol, tone, tmp_path, other_members):
    for device in (alice, bob, carol):
        device.start_up()
    bob.start_call("alice", "--silent")
    output = tmp_path / "heard.wav"
    call = bob.start_call("alice", *other_members, "--output", output)
    alice.run_command("call", "bob", *other_members, "--input", tone, "--deadline=1000")
    assert call.terminate() == 0
    assert measure_tone_duration_s(output, 400) > 1.7
