"""A file between two phones with two lossy links each can use less than 0.85 of those links."""

import subprocess

import pytest


@pytest.mark.xfail(reason="files10-1")
def test_file_uses_both_links(build_directory):
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=*KnownIssue*phone_to_phone"]
    subprocess.run([build_directory / "tests/transfer_test", *options], check=True)
