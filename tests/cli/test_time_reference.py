"""`up --time-reference` gives the Endpoint the system clock."""

import time

from lab.process import wait_until


def test_status_shows_the_error_bound_of_a_renewed_reference(alice, bob):
    alice.start_up()
    bob.start_up("--time-reference", "--max-clock-error=3")
    assert alice.get_status()["time_reference_error_ms"] is None
    time.sleep(2)
    # Without a renewal, the bound would have grown by 0.2 ms.
    wait_until(lambda: 3 <= bob.get_status()["time_reference_error_ms"] < 3.11, "a renewal")


def test_call_between_two_references_has_no_conflict(alice, bob):
    for device in (alice, bob):
        device.start_up("--time-reference", "--max-clock-error=3")
    alice.start_call("bob", "--silent")
    assert [device.get_status()["time_reference_conflict_count"] for device in (alice, bob)] == [
        0,
        0,
    ]


def test_kernel_supplies_the_bound_or_a_warning_names_the_cause(bob):
    up = bob.start_up("--time-reference")
    has_reference = bob.get_status()["time_reference_error_ms"] is not None
    assert has_reference != ("--time-reference has no effect" in up.read_stderr())
