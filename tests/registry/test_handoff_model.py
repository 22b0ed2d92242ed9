"""Checks the models in model/ with Spin. docs/registry.md gives the commands of longer searches."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).resolve().parent / "model"
REMOVAL = "FIRST_SERVERS=15"
GROWTH = ["OLD_HOMES=1", "NEW_HOMES=7", "MAX_CRASH_COUNT=1"]


def count_errors(directory, definitions, model="handoff"):
    model_path = MODEL_DIRECTORY / f"{model}.pml"
    for command in (
        ["spin", "-a", *(f"-D{definition}" for definition in definitions), model_path],
        ["gcc", "-w", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-w23"],
    ):
        output = subprocess.run(command, cwd=directory, check=True, capture_output=True, text=True)
    assert "too small" not in output.stdout
    return int(re.search(r"errors: (\d+)", output.stdout)[1])


@pytest.mark.parametrize(
    "definitions", [["MAX_CRASH_COUNT=1"], [REMOVAL, "MAX_CRASH_COUNT=0"], GROWTH], ids=" ".join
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
        ["WEAK_ADOPT_OUTDATED_MAP", "MAX_CRASH_COUNT=0"],
        ["WEAK_TRUST_ONLY_REPLICA", *GROWTH],
    ],
    ids=" ".join,
)
def test_weaker_rule_loses_update(tmp_path, definitions):
    assert count_errors(tmp_path, definitions) == 1


@pytest.mark.parametrize(
    ("model", "weakening"),
    [("claim", "WEAK_COUNT_FROM_REFUSED_CLAIM"), ("merge", "WEAK_ANY_LAST_PAGE")],
)
def test_model_holds_only_with_its_rule(tmp_path, model, weakening):
    assert count_errors(tmp_path, [], model) == 0
    assert count_errors(tmp_path, [weakening], model) == 1
