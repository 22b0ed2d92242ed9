"""The JVM binding against real servers, under -Xcheck:jni. The cases are in the Java files here."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from lab.jvm import BINDING_JAR, check_jni_warnings, create_java_command
from lab.process import wait_until

TEST_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = TEST_DIRECTORY.parents[1]
CASES = [
    f"{path.stem}.{method}"
    for path in sorted(TEST_DIRECTORY.glob("*Cases.java"))
    for method in re.findall(r"static void (test\w+)", path.read_text())
]


@pytest.mark.parametrize("case", CASES)
def test_case(loopback_pool, alice, bob, carol, case):
    arguments = [*case.split("."), alice.state_directory.parent, loopback_pool.directory]
    command = ["env", "LC_ALL=C.UTF-8", *create_java_command("Fixture"), *arguments]
    process = loopback_pool.start_process(*command)
    assert process.wait_for_exit(180) == 0, process.read_stderr()
    check_jni_warnings(process)


def test_kotlin_example_gets_its_frame_back(alice, bob, tmp_path, monkeypatch):
    jar = tmp_path / "first_call.jar"
    source = SOURCE_DIRECTORY / "examples/jvm/FirstCall.kt"
    command = ["kotlinc", source, "-cp", BINDING_JAR, "-include-runtime", "-d", jar]
    subprocess.run(command, check=True)
    monkeypatch.chdir(tmp_path)
    echo = bob.start_application(sys.executable, SOURCE_DIRECTORY / "examples/echo_device.py")
    wait_until(lambda: "registered" in echo.read_stdout(), "the registration")
    command = create_java_command("FirstCallKt", class_path=(BINDING_JAR, jar))
    caller = alice.start_application(*command)
    caller.wait_for_success(60)
    assert caller.read_stdout() == "bob sent 5 bytes\n"


@pytest.mark.parametrize(
    ("header", "enumeration", "java_name"),
    [
        ("call_types.h", "CallPriority", "Priority"),
        ("call_types.h", "CloseReason", "CloseReason"),
        ("group_types.h", "MemberState", "Member"),
        ("status.h", "CandidateKind", "CandidateKind"),
        ("status.h", "PathRole", "PathStatus"),
        ("transfer_types.h", "TransferFailure", "TransferFailure"),
        ("transfer_types.h", "TransferState", "TransferStatus"),
    ],
)
def test_enumeration_has_every_constant_of_the_library(header, enumeration, java_name):
    text = (SOURCE_DIRECTORY / "include/roamlink" / header).read_text()
    body = re.search(rf"enum class {enumeration} .*?}};", text, re.DOTALL)[0]
    names = re.findall(r"\bk([A-Z]\w*)", body)
    expected = {re.sub(r"\B(?=[A-Z])", "_", name).upper() for name in names}
    java_text = (SOURCE_DIRECTORY / f"bindings/jvm/roamlink/{java_name}.java").read_text()
    assert expected
    assert expected <= set(re.findall(r"\w+", java_text))


def test_binding_uses_every_function_of_the_c_api():
    def find_names(file_pattern, name_pattern):
        text = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob(file_pattern))
        return set(re.findall(name_pattern, text))

    functions = find_names("include/roamlink/roamlink*.h", r"\b(roamlink_\w+)\(")
    # The first two are short forms of functions that take options.
    expected = {"roamlink_open_call", "roamlink_send_frame", "roamlink_set_last_error"}
    expected.add("roamlink_set_call_playout")  # Only the audio library calls it.
    assert functions - find_names("bindings/jvm/jni/*", r"roamlink_\w+") == expected
