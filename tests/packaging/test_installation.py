"""Installs Roamlink outside the checkout in each documented way, and uses the installed files."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from lab.jvm import create_java_command
from lab.process import wait_until

TEST_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = TEST_DIRECTORY.parents[1]
PROGRAMS = ["roamlink", "roamlink-server"]


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result


def extract_packages(build_directory, directory):
    run_command("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", directory)
    packages = list(directory.glob("*.deb"))
    assert len(packages) == 7
    for package in packages:
        run_command("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root/usr"


def install_from_git_url(directory):
    """Builds the committed HEAD, and deletes the clone after the installation."""
    clone, prefix = directory / "clone", directory / "prefix"
    run_command("git", "clone", SOURCE_DIRECTORY.as_uri(), clone)
    run_command("cmake", "--preset", "release", "-DROAMLINK_BUILD_TESTS=OFF", cwd=clone)
    run_command("cmake", "--build", "build", cwd=clone)
    run_command("cmake", "--install", "build", "--prefix", prefix, cwd=clone)
    run_command("rm", "-rf", clone)
    return prefix


def build_with_cmake(prefix, directory):
    source = TEST_DIRECTORY / "consumer"
    run_command("cmake", "-GNinja", "-S", source, "-B", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", directory)
    return directory / "send_frames"


def build_with_pkg_config(prefix, compile_command, program, package="roamlink"):
    environment = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
    flags = run_command("pkg-config", "--cflags", "--libs", package, env=environment).stdout
    flags = [*shlex.split(flags), f"-Wl,-rpath,{prefix}/lib"]
    run_command(*compile_command, "-o", program, *flags)
    return program


def check_calls(prefix, pool):
    """Reaches bob from the installed command, and from programs that use the installed library."""
    roamlink = prefix / "bin/roamlink"
    fleet_option = f"--fleet-dir={pool.fleet_directory}"
    devices = pool.fleet_directory / "devices"
    run_command(roamlink, "fleet", "enroll", "--no-publish", fleet_option, "alice", "bob", "carol")
    pool.start_process(roamlink, "pool", "up", fleet_option)
    near, far = pool.create_bridge(), pool.create_bridge()
    inbox = pool.directory / "inbox"
    up_options = [f"--state-dir={devices}/bob", f"--receive-dir={inbox}", "--json", far.option]
    up = pool.start_process(roamlink, "up", "--allow-caller=alice,carol", *up_options)
    up.wait_for_event("registered")

    call = pool.start_process(
        roamlink, "call", "--state-dir", devices / "alice", "bob", "--json", near.option
    )
    call.wait_for_event("call_connected")
    near.wait_for_delivery(far, b"forward")
    far.wait_for_delivery(near, b"backward")

    cpp_command = ["c++", "-std=c++20", TEST_DIRECTORY / "send_frames.cc"]
    c_command = ["cc", SOURCE_DIRECTORY / "examples/first_call.c"]
    for program in (
        build_with_cmake(prefix, pool.directory / "cmake-consumer"),
        build_with_pkg_config(prefix, cpp_command, pool.directory / "cpp-consumer"),
        build_with_pkg_config(prefix, c_command, pool.directory / "c-consumer"),
    ):
        assert b"hello" not in far.receive_frames()
        process = pool.start_process("env", f"ROAMLINK_STATE_DIR={devices}/carol", program)
        wait_until(lambda: b"hello" in far.receive_frames(0.005), f"a frame from {program}")
        process.kill()
        far.receive_frames(0.5)

    examples = prefix / "share/doc/roamlink/examples"
    core_command = ["c++", "-std=c++20", examples / "core/own_event_loop.cc"]
    program = build_with_pkg_config(prefix, core_command, pool.directory / "core-consumer")
    pool.start_process(program, devices / "carol", "bob", program).wait_for_success()
    assert (inbox / program.name).read_bytes() == program.read_bytes()

    process = pool.start_process(
        "env",
        f"ROAMLINK_STATE_DIR={devices}/carol",
        f"PYTHONPATH={prefix}/lib/python3/dist-packages",
        f"LD_LIBRARY_PATH={prefix}/lib",
        sys.executable,
        examples / "first_call.py",
    )
    wait_until(lambda: b"hello" in far.receive_frames(0.005), "a frame from Python")
    process.kill()
    check_audio(prefix, pool, far)
    check_jvm_binding(prefix, pool, far)

    console = pool.create_bridge()
    rtp_option = console.option.replace("--udp-bridge", "--rtp-bridge")
    pool.start_process(roamlink, "call", f"--state-dir={devices}/carol", "bob", rtp_option)
    assert next(console.iterate_frames(20))[:2] == bytes([0x80, 0x80 | 111])


def check_audio(prefix, pool, far):
    """Sends Opus to bob's bridge `far` from programs that use the installed audio library."""
    examples = prefix / "share/doc/roamlink/examples/audio"
    c_command = ["cc", examples / "announce.c"]
    script = (
        "import roamlink; from roamlink import audio; endpoint = roamlink.Endpoint(); "
        "session = audio.AudioSession(endpoint); session.add_call(endpoint.open_call('bob')); "
        "session.write_samples(bytes(96_000 * 60))"
    )
    for command in (
        [pool.directory / "cmake-consumer/send_audio"],
        [pool.directory / "cmake-consumer/announce", "bob"],
        [build_with_pkg_config(prefix, c_command, pool.directory / "pc", "roamlink-audio"), "bob"],
        [f"LD_LIBRARY_PATH={prefix}/lib", sys.executable, "-c", script],
    ):
        far.receive_frames(0.5)
        process = pool.start_process(
            "env",
            f"ROAMLINK_STATE_DIR={pool.fleet_directory}/devices/carol",
            f"PYTHONPATH={prefix}/lib/python3/dist-packages",
            *command,
        )
        if command[-1] == "bob":
            process.write_stdin(bytes(32_000 * 30))
            process.close_stdin()
        wait_until(lambda: 80 in map(len, far.receive_frames(0.005)), f"Opus from {command}")
        process.kill()


def check_jvm_binding(prefix, pool, far):
    """Sends Opus to bob's bridge `far` through the installed jar and both JNI libraries."""
    command = create_java_command(
        str(TEST_DIRECTORY / "SendAudio.java"),
        class_path=(prefix / "share/java/roamlink.jar",),
        library_directory=prefix / "lib/jni",
    )
    far.receive_frames(0.5)
    state_directory = pool.fleet_directory / "devices/carol"
    process = pool.start_process("env", f"ROAMLINK_STATE_DIR={state_directory}", *command)
    wait_until(lambda: 80 in map(len, far.receive_frames(0.005)), "Opus from Java", 60)
    libraries = {entry.path for entry in process.get_system_process().memory_maps()}
    assert not [path for path in libraries if "libroamlink" in path and str(prefix) not in path]
    process.kill()


@pytest.fixture
def prefix(build_directory, tmp_path):
    run_command("cmake", "--install", build_directory, "--prefix", tmp_path / "prefix")
    return tmp_path / "prefix"


def test_debian_packages_carry_calls(build_directory, stopped_pool, tmp_path):
    check_calls(extract_packages(build_directory, tmp_path / "packages"), stopped_pool)


@pytest.mark.fresh_build
@pytest.mark.timeout(3600)
def test_installation_from_git_url_carries_calls(stopped_pool, tmp_path):
    check_calls(install_from_git_url(tmp_path), stopped_pool)


def test_example_compiles_under_fetch_content(tmp_path):
    """Compiles only the application's file. `make test-tsan` links the unoptimized library."""
    source = TEST_DIRECTORY / "embedder"
    run_command(
        "cmake", "-GNinja", "-S", source, "-B", tmp_path, f"-DROAMLINK_DIRECTORY={SOURCE_DIRECTORY}"
    )
    run_command("ninja", "-C", tmp_path, "CMakeFiles/first_call.dir/first_call.cc.o")


def test_installed_headers_compile_without_the_source_tree(prefix):
    headers = sorted(prefix.glob("include/roamlink/*"))
    source = "".join(f"#include <roamlink/{header.name}>\n" for header in headers)
    assert "roamlink.hpp" in source
    command = ["c++", "-std=c++20", "-fsyntax-only", f"-I{prefix}/include", "-xc++", "-"]
    run_command(*command, input=source)


def test_library_has_no_codec_storage_or_command_line_dependency(prefix):
    dependencies = run_command("ldd", prefix / "lib/libroamlink.so").stdout
    assert "libsodium" in dependencies
    for name in ["opus", "sndfile", "asound", "spdlog", "libcsv"]:
        assert name not in dependencies


def test_audio_library_is_an_optional_component(build_directory, tmp_path):
    for component in ("library", "development"):
        run_command(
            "cmake", "--install", build_directory, "--prefix", tmp_path, "--component", component
        )
    assert not list(tmp_path.glob("lib/**/*audio*")) + list(tmp_path.glob("include/**/*audio*"))
    command = ["cmake", "-S", TEST_DIRECTORY / "consumer", "-B", tmp_path / "consumer"]
    command.append(f"-DCMAKE_PREFIX_PATH={tmp_path}")
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "The component audio is not installed" in result.stderr
    assert "CMakeLists.txt:5" not in result.stderr


@pytest.mark.parametrize("suffix", ["", "_c"])
def test_audio_library_needs_only_the_public_library_and_its_codec(prefix, suffix):
    headers = run_command("objdump", "-p", prefix / f"lib/libroamlink_audio{suffix}.so").stdout
    dependencies = set(re.findall(r"NEEDED +lib(\S+)\.so", headers)) - {"c", "m", "gcc_s", "stdc++"}
    assert dependencies == {f"roamlink{suffix}", "opus", "samplerate"}


@pytest.mark.parametrize("program", PROGRAMS)
def test_man_page_renders_without_warnings(prefix, program):
    result = run_command(
        "groff", "-man", "-ww", "-Tascii", "-P-cbou", prefix / f"share/man/man1/{program}.1"
    )
    assert result.stderr == ""
    assert "--state-dir DIR" in result.stdout
    assert "--generate" not in result.stdout


@pytest.mark.parametrize(
    ("command_line", "expected_words"),
    [
        ("roamlink fl", ["fleet"]),
        ("roamlink --log-level debug fleet enr", ["enroll"]),
        ("roamlink fleet enroll --fleet-dir up --ro", ["--roster"]),
        ("roamlink send bob ./", []),
        ("roamlink-server --sta", ["--state-dir"]),
    ],
)
def test_bash_completion(prefix, command_line, expected_words):
    script = """
        source "$0/share/bash-completion/completions/$1"
        COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
        "_complete_${1//-/_}"
        echo "${COMPREPLY[@]}"
    """
    words = run_command("bash", "-ec", script, prefix, *command_line.split()).stdout.split()
    assert words == expected_words


def test_systemd_unit_is_valid_and_hardened(prefix, tmp_path):
    template = (prefix / "lib/systemd/system/roamlink-server@.service").read_text()
    unit = tmp_path / "roamlink-server@a.service"
    unit.write_text(template.replace("ExecStart=", f"ExecStart={prefix}/bin/"))
    assert unit.name not in run_command("systemd-analyze", "verify", "--man=no", unit).stderr
    # The threshold is the exposure level times 10. A unit with no hardening has 96.
    run_command("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit)


def test_library_does_not_replace_that_of_an_earlier_release(prefix):
    """The layouts of the C++ types differ from those of libroamlink.so.0.1."""
    names = {path.name for path in (prefix / "lib").glob("libroamlink*")}
    assert "libroamlink_c.so.0" in names
    assert not [name for name in names if name.startswith("libroamlink.so.0.1")]
