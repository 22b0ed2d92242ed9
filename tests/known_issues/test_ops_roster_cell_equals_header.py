"""A roster is refused if a cell of another column equals the name column's header.

Expected: "other columns" are ignored.
"""

import subprocess

import pytest

from lab.sandbox import find_program

pytestmark = pytest.mark.xfail(reason="ops-17")


def check_roster_is_accepted(directory, device_type):
    (directory / "roster.csv").write_text(f"Radio,Type\nn1,phone\nn2,{device_type}\n")
    for arguments in (
        ["init", "--server=s1=127.0.0.1:7400"],
        ["enroll", "--no-publish", "--roster=roster.csv", "--name-column=Radio"],
    ):
        command = [find_program("roamlink"), "fleet", *arguments, "--fleet-dir=fleet"]
        result = subprocess.run(command, cwd=directory, capture_output=True, check=False)
        assert result.returncode == 0, result.stderr


def test_other_column_may_hold_header_text(tmp_path):
    check_roster_is_accepted(tmp_path, "radio")
