"""Each limit that an application can reach admits its stated count, and refuses the next."""

import pytest
import roamlink
from roamlink import Status


@pytest.fixture
def endpoint(stopped_pool):
    """Has no link, so that nothing completes and frees a slot."""
    state_directory = stopped_pool.add_device("alice").state_directory
    with roamlink.Endpoint(state_directory, discovers_links=False) as endpoint:
        yield endpoint


def test_calls_per_peer(endpoint):
    for _ in range(16):
        endpoint.open_call("bob")
    with pytest.raises(roamlink.RoamlinkError, match="16") as refusal:
        endpoint.open_call("bob")
    assert refusal.value.status == Status.LIMIT_EXCEEDED
    endpoint.open_call("carol")


def test_frame_size(endpoint):
    call = endpoint.open_call("bob")
    call.send_frame(bytes(960))
    with pytest.raises(roamlink.RoamlinkError, match="960"):
        call.send_frame(bytes(961))


@pytest.mark.parametrize(
    ("limit", "operation"),
    [
        (16_384, lambda endpoint, _, index: endpoint.open_call(f"peer{index}")),
        (4096, lambda endpoint, _, index: endpoint.start_lookup(f"peer{index}")),
        (512, lambda _, call, __: call.send_frame(b"frame")),
    ],
    ids=["peers", "lookups", "frames"],
)
def test_pending_operations(endpoint, limit, operation):
    """These expire in real time, so a slow machine may admit more than `limit`."""
    call = endpoint.open_call("peer0", deadline_s=2)
    with pytest.raises(roamlink.RoamlinkError, match=str(limit)) as refusal:
        for index in range(10 * limit):
            operation(endpoint, call, index)
    assert refusal.value.status == Status.LIMIT_EXCEEDED
    assert index >= limit - 1
