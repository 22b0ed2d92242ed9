"""What remains of the bugs of rosters and of conflicting pool maps."""

import shutil

import pytest
from operator_support import create_pool, run_phone_command

from lab import wait_until


@pytest.mark.xfail(reason="ops4-10")
@pytest.mark.parametrize("last_rows", ["team,name\n", "\nConfidential\n"], ids=["header", "footer"])
def test_roster_row_with_the_form_of_a_device_is_not_enrolled(
    loopback_pool, tmp_path, last_rows, build_directory
):
    path = tmp_path / "roster.csv"
    path.write_text("Name,Crew\nalice,north\nbob,\n" + last_rows)
    directory = loopback_pool.fleet_directory
    options = ("--no-publish", f"--fleet-dir={directory}", f"--roster={path}")
    loopback_pool.start_process(
        build_directory / "bin/roamlink", "fleet", "enroll", *options
    ).wait_for_exit()
    assert {each.name for each in directory.glob("devices/*")} <= {"alice", "bob"}


@pytest.mark.xfail(reason="ops5-1")
def test_revocation_of_a_conflicting_map_survives_restarts_without_its_server(lab):
    operator, (source, *others) = create_pool(lab)
    operator.check_command("fleet", "enroll", "lost", "spare")
    lost = operator.deploy_phone("lost")
    operator.create_backup()
    source.process.terminate()
    operator.check_command("fleet", "revoke", "spare")
    operator.restore_backup()
    operator.check_command("fleet", "revoke", "--no-publish", "lost")
    shutil.copy(operator.fleet_directory / "pool-map", source.state_directory)
    source.start()
    wait_until(
        lambda: all("pool_map_refused" in each.process.stderr_path.read_text() for each in others),
        "the other servers to take the revocation",
    )
    for server in (source, *others):
        server.process.terminate()
    for server in others:
        server.start()
    assert "certificate was revoked" in run_phone_command(lost, "lookup", "lost").stderr
