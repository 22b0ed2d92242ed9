"""From epoch 2, one lost request of the map check is repeated on links that have no pool."""

import time

import pytest
from operator_support import create_pool

from lab import LinkProfile


@pytest.mark.xfail(reason="fix33-4", raises=AssertionError)
def test_file_waits_about_one_round_trip(lab, tmp_path):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob", "lost")
    operator.check_command("fleet", "revoke", "lost")
    wifi, mesh = lab.add_wifi(), lab.add_mesh()
    wifi.fail_backhaul()
    alice = operator.deploy_phone("alice", wifi=wifi, lte=lab.add_lte(), mesh=mesh)
    bob = operator.deploy_phone("bob", wifi=wifi, mesh=mesh)
    alice.start()
    bob.start(wait_for="ready")
    servers[0].process.kill()
    alice.lte.set_profile(LinkProfile(delay_ms=25, loss_ratio=0.1))

    delays_s = []
    for index in range(16):
        time.sleep(1.2)
        path = tmp_path / f"photo{index}"
        path.write_bytes(bytes(20_000))
        start_time = time.monotonic()
        event = alice.start_transfer(bob, path).wait_for_event("transfer_completed")
        delays_s.append(round(event["lab_time"] - start_time, 2))
    print("delays:", sorted(delays_s))
    assert sum(delay_s > 1.5 for delay_s in delays_s) <= 1, delays_s
