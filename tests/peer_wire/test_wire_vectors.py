"""Derives wire_vectors.inc from docs/formats/ without any of the product's code.

wire_vectors_test.cc checks the product against the same file.
"""

import hashlib
import re
import struct
import subprocess
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms

VECTORS_PATH = Path(__file__).with_name("wire_vectors.inc")
DISSECTOR_PATH = Path(__file__).resolve().parents[2] / "packaging" / "roamlink.lua"
WORD_MASK = 2**64 - 1

CONNECTION_KEY = bytes([1] * 32)
FORWARDING_KEY = bytes([2] * 32)
ROUTE_TABLE_KEY = bytes([3] * 32)
LISTENER = bytes.fromhex("a1a2a3a4a5a6a7a8")
CONNECTION = bytes.fromhex("c1c2c3c4")
CALL_NUMBER = 13
SPEAKER_TIME = 0x12345678


def rotate_left(value, bit_count):
    return (value << bit_count | value >> 64 - bit_count) & WORD_MASK


def run_sip_rounds(state, round_count):
    for _ in range(round_count):
        for target, source, bit_count in ((0, 1, 13), (2, 3, 16), (0, 3, 21), (2, 1, 17)):
            state[target] = state[target] + state[source] & WORD_MASK
            state[source] = rotate_left(state[source], bit_count) ^ state[target]
            if source == 1:
                state[target] = rotate_left(state[target], 32)


def compute_siphash(key, message):
    constants = struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes")
    state = [a ^ b for a, b in zip(constants, struct.unpack("<2Q", key[:16]) * 2, strict=True)]
    padded = message + bytes(7 - len(message) % 8) + bytes([len(message) % 256])
    for (word,) in struct.iter_unpack("<Q", padded):
        state[3] ^= word
        run_sip_rounds(state, 2)
        state[0] ^= word
    state[2] ^= 0xFF
    run_sip_rounds(state, 4)
    return struct.pack("<Q", state[0] ^ state[1] ^ state[2] ^ state[3])


def derive_key(key, label):
    return hashlib.blake2b(label + b"\0", key=key, digest_size=32).digest()


def append_tag(key, message, context=b"", tag_size=5):
    return message + compute_siphash(key, message + context)[-tag_size:]


def seal_frame_packet(packet_number, plaintext):
    header = bytes([0xD8 + CALL_NUMBER % 8]) + CONNECTION + struct.pack(">H", packet_number)
    # This library takes the block counter and the nonce as one value.
    counter_and_nonce = bytes(8) + struct.pack(">Q", packet_number)
    cipher_key = derive_key(CONNECTION_KEY, b"roamlink frame cipher")
    cipher = Cipher(algorithms.ChaCha20(cipher_key, counter_and_nonce), None)
    packet = header + cipher.encryptor().update(plaintext)
    mac_input = struct.pack(">QI", packet_number, CALL_NUMBER) + packet
    mac_key = derive_key(CONNECTION_KEY, b"roamlink frame mac")
    return packet + hashlib.blake2b(mac_input, key=mac_key, digest_size=32).digest()[:10]


def encode_frame_prefix(submit_time, layout, flags):
    return (submit_time << 4 | layout << 2 | flags).to_bytes(3, "big") + struct.pack(">H", 0x0102)


def encode_level(level):
    return round(200 * level) + 50


def compute_vectors():
    hop_key = derive_key(ROUTE_TABLE_KEY, b"hop")
    wrap_count, hop_time = divmod(SPEAKER_TIME, 2**16)
    wide_time = struct.pack(">I", SPEAKER_TIME)
    status = bytes([encode_level(0.5), 12, 34])
    regular = seal_frame_packet(0, encode_frame_prefix(0xABCDE - 80, 1, 2) + b"abcd" + b"efgh")
    irregular = seal_frame_packet(1, encode_frame_prefix(0xABCDE - 80, 3, 1) + b"\4abcd\x50\2ef")

    long_header = struct.pack(
        ">B8sIHBHHBBHBB", 0x7F, LISTENER, 77, 0x0A0B, 0x80 | 2 << 4, hop_time, wrap_count, 0x30,
        2 | 8, 0x0005, 26, 3,
    )  # fmt: skip
    short_flags = 0x80 | 2 << 4 | CALL_NUMBER % 8
    short_header = struct.pack(">BBHBH", 0x7E, LISTENER[0], 0x0F10, short_flags, hop_time)
    flow_report = struct.pack(
        ">BBHHHbbB3sBHH", 0x6F, 1 | 2 | 4 | 16, 0x0A0B, hop_time, 0x9ABC, -3, -128, 200, status, 2,
        0x0F10, 0x0100,
    )  # fmt: skip
    trailer = struct.pack(">BH", 1 << 4 | 9, 0x9ABC)
    binding = LISTENER[:5] + bytes([LISTENER[5] & 0xF0 | 3])
    link_report = struct.pack(">B6sBHB3sBI", 0x6F, binding, 1 | 2, 0x9ABC, 7, status, 0x34, 1000)
    bind_response = struct.pack(
        ">BBBIB7sB4sHB", 0x69, 0x23, 3, 1000, 0, b"cookie!", 4, b"\n\0\0\1", 9, 0
    )
    return {
        "regular_frame_packet": regular,
        "irregular_frame_packet": irregular,
        "long_flow_packet": append_tag(FORWARDING_KEY, long_header + regular),
        "short_flow_packet": append_tag(
            FORWARDING_KEY, short_header + regular[5:], LISTENER + CONNECTION + wide_time, 4
        ),
        "flow_report": append_tag(FORWARDING_KEY, flow_report, wide_time),
        "packet_with_trailer": regular
        + trailer
        + compute_siphash(hop_key, b"\3" + regular[-8:] + trailer)[-3:],
        "link_report": append_tag(hop_key, link_report),
        "bind_response": append_tag(FORWARDING_KEY, bind_response),
    }


def read_vectors():
    pairs = re.findall(r'\{"(\w+)", "(\w+)"\}', VECTORS_PATH.read_text())
    return {name: bytes.fromhex(digits) for name, digits in pairs}


def test_siphash_matches_the_example_of_its_specification():
    digest = compute_siphash(bytes(range(16)), bytes(range(15)))
    assert digest == struct.pack("<Q", 0xA129CA6149BE45E5)


def test_vectors_follow_from_the_documented_formats():
    assert compute_vectors() == read_vectors()


def write_capture(path, datagrams):
    """Writes a pcap file of raw IPv4 packets. Each datagram is a payload and its direction."""
    device, relay = (b"\n\0\0\1", 9), (b"\n\0\0\2", 7401)
    capture = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    for payload, is_from_relay in datagrams:
        source, destination = (relay, device) if is_from_relay else (device, relay)
        size = 28 + len(payload)
        capture += struct.pack("<4I", 0, 0, size, size)
        capture += struct.pack(">BxH4xBB2x4s4s", 0x45, size, 64, 17, source[0], destination[0])
        capture += struct.pack(">3H2x", source[1], destination[1], size - 20) + payload
    path.write_bytes(capture)


def test_dissector_shows_the_fields_of_the_vectors(tmp_path):
    # The name, whether the relay sends it, and the summary, hop time, echo and level.
    cases = [
        ("long_flow_packet", False, "Long flow packet: Frames #0|22136||"),
        ("short_flow_packet", False, "Short flow packet: Frames #0|22136||"),
        ("flow_report", True, "Flow report|39612|22136|0.5"),
        ("link_report", False, "Link report||39612|0.5"),
        ("irregular_frame_packet", True, "Frames #1|||"),
        ("bind_response", True, "Bind response|||"),
        ("packet_with_trailer", True, "Frames #0|39612||"),
    ]
    vectors = read_vectors()
    capture_path = tmp_path / "vectors.pcap"
    write_capture(
        capture_path, [(vectors[name], is_from_relay) for name, is_from_relay, _ in cases]
    )
    options = [f"-Xlua_script:{DISSECTOR_PATH}", "-dudp.port==7401,roamlink", "-Y!_ws.lua.error"]
    fields = ["-e_ws.col.Info", "-eroamlink.hop_time", "-eroamlink.echo", "-eroamlink.level"]
    command = ["tshark", "-r", capture_path, *options, "-Tfields", "-Eseparator=|", *fields]
    output = subprocess.check_output(command, text=True)
    assert output.splitlines() == [row for _, _, row in cases]
