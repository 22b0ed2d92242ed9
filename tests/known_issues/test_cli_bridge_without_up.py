"""`call --udp-bridge` without `up` declines the bridge call of the peer that it names."""

import pytest

pytestmark = pytest.mark.xfail(reason="clients7-1")


def test_bridge_without_up_answers_its_peer(loopback_pool, alice, bob):
    at_alice, at_bob = loopback_pool.create_bridge(), loopback_pool.create_bridge()
    alice.start_up()
    bob.start_call("alice", at_bob.option)
    alice.start_call("bob", at_alice.option)
    at_alice.wait_for_delivery(at_bob, b"from alice")
