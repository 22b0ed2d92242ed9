"""What remains of the bugs of rosters."""

import pytest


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


@pytest.mark.xfail(reason="ops4-10")
def test_second_header_with_a_digit_is_not_enrolled(stopped_pool, tmp_path, build_directory):
    path = tmp_path / "roster.csv"
    path.write_text("Name,Crew\nn1,north\nn2,north\nCrew2,name\nsouth,s1\neast,s2\n")
    directory = stopped_pool.fleet_directory
    options = ("--no-publish", f"--fleet-dir={directory}", f"--roster={path}")
    stopped_pool.start_process(
        build_directory / "bin/roamlink", "fleet", "enroll", *options
    ).wait_for_exit()
    assert {each.name for each in directory.glob("devices/*")} <= {"n1", "n2", "s1", "s2"}
