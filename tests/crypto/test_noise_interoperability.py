"""Runs the handshake against dissononce, an independent implementation of Noise."""

import contextlib
import subprocess

import pytest
from dissononce.dh.x25519.public import PublicKey
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

PROTOCOL = NoiseProtocolFactory().get_noise_protocol("Noise_IK_25519_ChaChaPoly_BLAKE2b")
TRANSPORT_NONCE = 0x0102
PAYLOAD_SIZES = [0, 1, 127, 128, 129, 1200]


class NoisePeer:
    """The process of tools/noise_peer.cc."""

    def __init__(self, process):
        self.process = process

    def read_line(self):
        line = self.process.stdout.readline()
        if not line:
            raise EOFError("noise_peer rejected its input")
        return bytes.fromhex(line)

    def write_line(self, data):
        print(data.hex(), file=self.process.stdin, flush=True)


@contextlib.contextmanager
def start_peer(build_directory, role, prologue, payload):
    command = [build_directory / "tests" / "noise_peer", role]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        peer = NoisePeer(process)
        public_key = peer.read_line()
        peer.write_line(prologue)
        peer.write_line(payload)
        yield peer, public_key


def check_transport_keys(peer, send_cipher, receive_cipher):
    send_cipher.set_nonce(TRANSPORT_NONCE)
    receive_cipher.set_nonce(TRANSPORT_NONCE)
    peer.write_line(send_cipher.encrypt_with_ad(b"", b"transport message"))
    assert peer.read_line() == b"transport message"
    assert receive_cipher.decrypt_with_ad(b"", peer.read_line()) == b"transport message"


def write_message(handshake, payload):
    message = bytearray()
    ciphers = handshake.write_message(payload, message)
    return bytes(message), ciphers


def read_message(handshake, message):
    payload = bytearray()
    ciphers = handshake.read_message(message, payload)
    return bytes(payload), ciphers


@pytest.mark.parametrize("size", PAYLOAD_SIZES)
def test_initiator_agrees_with_dissononce(build_directory, size):
    prologue, initiation_payload, response_payload = b"p" * size, b"i" * size, b"r" * size
    keys = PROTOCOL.dh.generate_keypair()
    handshake = PROTOCOL.create_handshakestate()
    handshake.initialize(PROTOCOL.pattern, False, prologue, s=keys)
    with start_peer(build_directory, "initiator", prologue, initiation_payload) as (peer, peer_key):
        peer.write_line(keys.public.data)
        assert read_message(handshake, peer.read_line())[0] == initiation_payload
        assert handshake.rs.data == peer_key
        response, (initiator_cipher, responder_cipher) = write_message(handshake, response_payload)
        peer.write_line(response)
        assert peer.read_line() == response_payload
        check_transport_keys(peer, responder_cipher, initiator_cipher)


@pytest.mark.parametrize("size", PAYLOAD_SIZES)
def test_responder_agrees_with_dissononce(build_directory, size):
    prologue, initiation_payload, response_payload = b"p" * size, b"i" * size, b"r" * size
    keys = PROTOCOL.dh.generate_keypair()
    handshake = PROTOCOL.create_handshakestate()
    with start_peer(build_directory, "responder", prologue, response_payload) as (peer, peer_key):
        handshake.initialize(PROTOCOL.pattern, True, prologue, s=keys, rs=PublicKey(peer_key))
        peer.write_line(write_message(handshake, initiation_payload)[0])
        assert peer.read_line() == keys.public.data
        assert peer.read_line() == initiation_payload
        payload, (initiator_cipher, responder_cipher) = read_message(handshake, peer.read_line())
        assert payload == response_payload
        check_transport_keys(peer, initiator_cipher, responder_cipher)


def test_responder_rejects_another_prologue(build_directory):
    handshake = PROTOCOL.create_handshakestate()
    with start_peer(build_directory, "responder", b"version 1", b"") as (peer, peer_key):
        keys = PROTOCOL.dh.generate_keypair()
        handshake.initialize(PROTOCOL.pattern, True, b"version 2", s=keys, rs=PublicKey(peer_key))
        peer.write_line(write_message(handshake, b"")[0])
        with pytest.raises(EOFError):
            peer.read_line()
