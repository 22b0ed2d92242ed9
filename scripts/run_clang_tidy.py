"""Runs clang-tidy on the given source files, except those that passed with identical inputs.

Usage: run_clang_tidy.py BUILD_DIRECTORY FILE...

The inputs of a file are clang-tidy's version and configuration, the compile command, and the
content of every file that the compiler reads. Only a pass is cached.
"""

import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = (
    Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "roamlink" / "clang-tidy"
)
CLANG_TIDY = [
    "clang-tidy-22",
    "--quiet",
    "--extra-arg=-Wno-unknown-warning-option",
    "--extra-arg=-fno-caret-diagnostics",
]


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def get_cache_path(entry: dict[str, str], version: str) -> Path | None:
    """Returns the marker file of a compilation database `entry`, or None if it does not compile."""
    arguments = shlex.split(entry["command"])
    output_index = arguments.index("-o")
    del arguments[output_index : output_index + 2]
    rule = subprocess.run(
        [*arguments, "-M"], cwd=entry["directory"], capture_output=True, text=True, check=False
    )
    if rule.returncode != 0:
        return None
    dependencies = shlex.split(rule.stdout.replace("\\\n", " "))[1:]
    paths = [
        SOURCE_DIRECTORY / ".clang-tidy",
        *map(Path(entry["directory"]).joinpath, dependencies),
    ]
    inputs = [version, *CLANG_TIDY, *arguments, *(f"{path} {hash_file(path)}" for path in paths)]
    # Without the checkout's location, all checkouts share results.
    text = "\n".join(inputs).replace(str(SOURCE_DIRECTORY), "")
    return CACHE_DIRECTORY / hashlib.sha256(text.encode()).hexdigest()


def main(build_directory: str, *files: str) -> int:
    database = json.loads(Path(build_directory, "compile_commands.json").read_text())
    entries = {Path(entry["file"]): entry for entry in database}
    version = subprocess.check_output([CLANG_TIDY[0], "--version"], text=True)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_file(file: str) -> bool:
        entry = entries.get(Path(file).resolve())
        cache_path = get_cache_path(entry, version) if entry else None
        if cache_path and cache_path.exists():
            return True
        if subprocess.run([*CLANG_TIDY, "-p", build_directory, file], check=False).returncode != 0:
            return False
        if cache_path:
            cache_path.touch()
        return True

    with ThreadPoolExecutor(int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))) as pool:
        results = list(pool.map(check_file, files))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
