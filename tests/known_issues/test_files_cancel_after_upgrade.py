"""`cancel` of an unfinished file that 0.2.0 queued exits with 1 while the receiver is offline."""

import pytest

from tests.stored_formats.scenario import FIXTURE_DIRECTORY, Scenario


@pytest.mark.parametrize(
    "version", [pytest.param("0.2.0", marks=pytest.mark.xfail(reason="ops5-3")), "0.3.0"]
)
def test_cancel_succeeds_while_the_receiver_is_offline(lab, version):
    scenario = Scenario(lab)
    scenario.restore_fixture(FIXTURE_DIRECTORY / f"{version}.tar.xz")
    (record_path,) = (scenario.alice.state_directory / "transfers").glob("*.transfer")
    scenario.fleet.start_servers()
    scenario.alice.start()
    scenario.alice.run_command("cancel", record_path.stem)
