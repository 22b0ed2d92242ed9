"""A server that resumes from a pause answers no request that has waited through it."""

import signal
import socket
import time

import pytest

from lab.loopback import LoopbackPool
from lab.process import wait_until

STUN_HEADER = bytes.fromhex("000100002112a442")
REGISTRY_PORT_OFFSET, RELAY_PORT_OFFSET = 0, 1
PREFACE_SIZE = 16
TIMEOUT_S = 5


@pytest.fixture
def server(tmp_path):
    with LoopbackPool(tmp_path) as pool:
        pool.start_servers()
        yield pool.servers[0].get_system_process()


def get_base_port(server):
    return min(each.laddr.port for each in server.connections("udp"))


def request_until_answered(client, transaction_id):
    """Return the transaction ids of the responses before the first with `transaction_id`."""
    earlier_ids = []
    for _ in range(10 * TIMEOUT_S):
        client.send(STUN_HEADER + transaction_id)
        try:
            while (answered_id := client.recv(100)[8:20]) != transaction_id:
                earlier_ids.append(answered_id)
            return earlier_ids
        except (TimeoutError, ConnectionRefusedError):
            pass
    raise TimeoutError(f"no response to {transaction_id}")


@pytest.mark.parametrize("port_offset", [REGISTRY_PORT_OFFSET, RELAY_PORT_OFFSET])
def test_udp_backlog_is_not_answered(server, port_offset):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.1)
        client.connect(("127.0.0.1", get_base_port(server) + port_offset))
        request_until_answered(client, b"before pause")
        server.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for _ in range(5):
            client.send(STUN_HEADER + b"during pause")
        time.sleep(0.5)
        server.send_signal(signal.SIGCONT)
        assert b"during pause" not in request_until_answered(client, b"after resume")


@pytest.mark.parametrize("service", [REGISTRY_PORT_OFFSET, RELAY_PORT_OFFSET])
def test_tcp_backlog_is_not_answered(server, service):
    def encode_frame(transaction_id):
        return bytes([service, 0, len(STUN_HEADER + transaction_id)]) + STUN_HEADER + transaction_id

    wait_until(lambda: server.connections("tcp"), "the TCP listener")
    with socket.create_connection(("127.0.0.1", get_base_port(server)), TIMEOUT_S) as client:
        client.sendall(client.recv(PREFACE_SIZE, socket.MSG_WAITALL))
        server.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        client.sendall(5 * encode_frame(b"during pause"))
        time.sleep(0.5)
        server.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        client.sendall(encode_frame(b"after resume"))
        assert b"after resume" in client.recv(1000)[:30]
