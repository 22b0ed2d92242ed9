"""A revoked phone reaches a phone or a relay that cannot know of its revocation."""

import subprocess

import pytest


@pytest.mark.parametrize(
    ("program", "test_name"),
    [
        pytest.param(
            "endpoint_test",
            "FileWaitsForAPoolThatIsLaterThanTheTimeout",
            marks=pytest.mark.xfail(reason="limit-23"),
        ),
        pytest.param(
            "endpoint_test",
            "RevokedPhoneCannotCall*",
            marks=pytest.mark.xfail(reason="limit-24"),
        ),
        pytest.param(
            "relay_test",
            "RevocationOfANameEndsForwardingFromAnUnknownSerial",
            marks=pytest.mark.xfail(reason="limit-25"),
        ),
    ],
)
def test_revoked_phone_is_refused(build_directory, program, test_name):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*KnownIssue{test_name}"]
    subprocess.run([build_directory / "tests" / program, *options], check=True)
