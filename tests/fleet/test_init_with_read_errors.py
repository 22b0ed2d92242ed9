"""`fleet init` does not take an unreadable fleet for an empty directory."""

import subprocess
from pathlib import Path


def test_repeated_init_keeps_the_root_secret(tmp_path, build_directory, run_roamlink):
    library, directory = tmp_path / "preload.so", tmp_path / "fleet"
    source = Path(__file__).with_name("failing_lstat.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    arguments = ("fleet", "init", f"--fleet-dir={directory}", "--server=a=127.0.0.1:7400")
    run_roamlink(*arguments)
    expected_secret = (directory / "authority").read_bytes()

    command = ["env", f"LD_PRELOAD={library}", build_directory / "bin/roamlink", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (directory / "authority").read_bytes() == expected_secret
    assert result.returncode == 1
    assert "Input/output error" in result.stderr
