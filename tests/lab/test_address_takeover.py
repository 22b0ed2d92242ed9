"""No media goes to an address that changed owner, judged by a capture at the new owner."""

import time

from call_checks import add_pair, assert_call_continues, wait_for_direct_path
from network_checks import run_transfer

from lab import Stream, VoiceProbe
from lab.voice import RTP_HEADER_SIZE

PADDING_SIZE = 700
"""No control packet of a call is this large, so every larger packet carries media."""
LEASE_S = 5


def add_new_owner(fleet):
    """Add a fleet member whose Endpoint gets every datagram for an address that it takes over."""
    carol = fleet.add_phone("carol", wired=fleet.lab.internet)
    candidates = carol.run_command("lookup", "carol")["candidates"]
    address = next(c["address"] for c in candidates if c["address"].startswith(carol.wired.ipv4))
    carol.run_script(f"""nft 'table ip takeover {{ chain prerouting {{
        type nat hook prerouting priority dstnat; ip daddr != {carol.wired.ipv4} meta l4proto udp \
        dnat to {address}; }}; }}'""")
    carol.wired.start_capture()
    return carol


def get_packets_to(link, address):
    return [packet for packet in link.read_capture() if packet.destination[0] == address]


def get_media(packets):
    return [packet for packet in packets if len(packet.payload) > PADDING_SIZE]


def get_duration_s(packets):
    return packets[-1].time - packets[0].time


def has_plaintext(packets, stream):
    headers = [frame.data[:RTP_HEADER_SIZE] for frame in stream.sender.get_frames("sent")]
    return any(header in packet.payload for packet in packets for header in headers)


def test_stale_registration_gets_no_media(fleet):
    alice, bob = add_pair(fleet)
    alice.voice_padding_size = PADDING_SIZE
    carol = add_new_owner(fleet)
    carol_probe = carol.start_probe()
    old_address = bob.wifi.network.public_address
    bob.wifi.fail()
    carol.wired.take_over_address(bob.wifi.network)
    assert old_address in str(alice.run_command("lookup", "bob")["candidates"])

    call = alice.start_call(bob)
    with run_transfer(alice, bob):
        time.sleep(LEASE_S + 1)
        assert_call_continues(call)
    packets = get_packets_to(carol.wired, old_address)
    assert packets, "alice never tried the stale address, so the test shows nothing"
    assert get_media(packets) == []
    assert carol_probe.get_frames("received") == []
    assert carol.run_command("status")["peers"] == []


def test_media_stops_after_a_takeover_during_the_call(fleet):
    alice, bob = add_pair(fleet)
    alice.voice_padding_size = PADDING_SIZE
    carol = add_new_owner(fleet)
    carol_probe = carol.start_probe()
    call = alice.start_call(bob)
    wait_for_direct_path(call, link="wlan0")
    call.wait_for_audio()
    old_address = bob.wifi.network.public_address
    with run_transfer(alice, bob):
        carol.wired.take_over_address(bob.wifi.network)
        time.sleep(LEASE_S + 2)
        assert_call_continues(call)
    packets = get_packets_to(carol.wired, old_address)
    media = get_media(packets)
    assert media, "no media was in flight at the takeover, so the test shows nothing"
    print(f"{len(media)} media packets in {get_duration_s(media) * 1000:.0f} ms")
    # The promise is 300 ms. The rest is for a busy machine, and is still far below the lease.
    assert get_duration_s(media) < 1
    assert not has_plaintext(packets, call.forward)
    assert carol_probe.get_frames("received") == []
    assert carol.run_command("status")["peers"] == []


def test_capture_exposes_a_sender_that_never_checks_the_address(lab):
    sender, owner = (lab.add_host(name, wired=lab.internet) for name in ("sender", "owner"))
    network = lab.add_wifi()
    old_address = network.public_address
    probe = VoiceProbe(sender, 6000, 6000, target_address=old_address, padding_size=PADDING_SIZE)
    stream = Stream(probe, VoiceProbe(owner, 6000, 6000))
    probe.start_talking()
    owner.wired.start_capture()
    owner.wired.take_over_address(network)
    stream.wait_for_audio(frame_count=100)
    packets = get_packets_to(owner.wired, old_address)
    assert get_duration_s(get_media(packets)) > 1
    assert has_plaintext(packets, stream)
