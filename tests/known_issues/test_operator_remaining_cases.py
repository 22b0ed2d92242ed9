"""What remains of the bugs of rosters."""

import pytest


@pytest.mark.xfail(reason="ops4-10")
@pytest.mark.parametrize("last_rows", ["team,radio\n", ",\nSecret,\n"], ids=["header", "footer"])
def test_roster_row_with_the_form_of_a_device_is_not_enrolled(
    stopped_pool, tmp_path, last_rows, build_directory
):
    path = tmp_path / "roster.csv"
    path.write_text("Radio,Crew\nalice,north\nbob,\n" + last_rows)
    directory = stopped_pool.fleet_directory
    options = ("--name-column=Radio", f"--fleet-dir={directory}", f"--roster={path}")
    stopped_pool.start_process(
        build_directory / "bin/roamlink", "fleet", "enroll", "--no-publish", *options
    ).wait_for_exit()
    assert {each.name for each in directory.glob("devices/*")} <= {"alice", "bob"}
