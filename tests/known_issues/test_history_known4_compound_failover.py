"""A gap over 300 ms when servers fail at about the same time as a phone's network.

Expected: audio resumes within 300 ms, because another link and another relay still work.
A change of packet timing changes which seeds fail.
"""

import pytest

pytestmark = pytest.mark.xfail(reason="known-4")


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(219, id="lte_and_two_servers"),
        pytest.param(1000084, id="wifi_and_standby_relay"),
    ],
)
def test_audio_resumes_after_link_and_server_failures(run_program, seed):
    result = run_program("roamlink-sim", "fuzz", f"--seeds={seed}", "--list-failures")
    assert "slow_resume" not in result.stdout
