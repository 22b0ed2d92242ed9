"""Checks model/handoff.pml with Spin. docs/registry.md gives the commands of longer searches."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parent / "model" / "handoff.pml"
REMOVAL = "FIRST_SERVERS=15"


def count_errors(directory, definitions):
    for command in (
        ["spin", "-a", *(f"-D{definition}" for definition in definitions), MODEL_PATH],
        ["gcc", "-w", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-w23"],
    ):
        output = subprocess.run(command, cwd=directory, check=True, capture_output=True, text=True)
    assert "too small" not in output.stdout
    return int(re.search(r"errors: (\d+)", output.stdout)[1])


@pytest.mark.parametrize(
    "definitions", [["MAX_CRASH_COUNT=1"], [REMOVAL, "MAX_CRASH_COUNT=0"]], ids=" ".join
)
def test_handoff_keeps_acknowledged_update(tmp_path, definitions):
    assert count_errors(tmp_path, definitions) == 0


@pytest.mark.parametrize(
    "definitions",
    [
        ["WEAK_OLD_QUORUM_ONLY", REMOVAL, "MAX_CRASH_COUNT=0"],
        ["WEAK_NEW_QUORUM_ONLY", REMOVAL, "MAX_CRASH_COUNT=0"],
        ["WEAK_NO_HANDOFF_WAIT", REMOVAL, "MAX_CRASH_COUNT=0"],
        ["WEAK_NEW_HOME_COORDINATES", "MAX_CRASH_COUNT=1"],
        ["WEAK_NO_RECOVERY", "MAX_CRASH_COUNT=1"],
    ],
    ids=" ".join,
)
def test_weaker_rule_loses_update(tmp_path, definitions):
    assert count_errors(tmp_path, definitions) == 1
