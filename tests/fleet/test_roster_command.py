"""`fleet enroll --roster` enrolls only devices."""

import pytest


def test_header_that_is_joined_to_a_name_is_not_enrolled(stopped_pool, tmp_path, build_directory):
    path = tmp_path / "roster.csv"
    path.write_text("Name\nnorth-1\nnorth-2Name\nsouth-1")
    directory = stopped_pool.fleet_directory
    options = ("--no-publish", f"--fleet-dir={directory}", f"--roster={path}")
    program = build_directory / "bin/roamlink"
    stopped_pool.start_process(program, "fleet", "enroll", *options).wait_for_exit()
    assert not (directory / "devices/north-2Name").exists()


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


def test_device_count_confirms_ambiguous_rows(stopped_pool, tmp_path, run_roamlink):
    path = tmp_path / "roster.csv"
    path.write_text("Name,Crew\nDana,north\nErik,\n")
    directory = stopped_pool.fleet_directory
    command = ("fleet", "enroll", "--no-publish", f"--fleet-dir={directory}", f"--roster={path}")
    assert "row 3: it may be a title" in run_roamlink(*command, expected_status=1).stderr
    assert "but 2 rows" in run_roamlink(*command, "--device-count=1", expected_status=1).stderr
    run_roamlink(*command, "--device-count=2")
    assert (directory / "devices/Erik").is_dir()
