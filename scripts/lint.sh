#!/bin/bash
# Usage: lint.sh [--fix] [--no-tidy] [PATH...]
# Runs the linters on the files under each PATH (default: all).
# --fix applies the formatters and the safe fixes of ruff first.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

readonly RUFF_VERSION=0.16
readonly RUFF_PREFIX=${XDG_CACHE_HOME:-$HOME/.cache}/roamlink/ruff-$RUFF_VERSION
applies_fixes=false
runs_tidy=true
paths=()
for argument in "$@"; do
  case $argument in
    --fix) applies_fixes=true ;;
    --no-tidy) runs_tidy=false ;;
    *) paths+=("$argument") ;;
  esac
done

# Prints the files under `paths` that match the regular expression $1 and that git does not ignore.
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | grep -E "$1"
}

failed_linters=()
# Runs the command $3... on the files that match $2, and records a failure under the name $1.
run_linter() {
  local name=$1 files
  mapfile -t files < <(list_files "$2")
  shift 2
  ((${#files[@]} == 0)) || "$@" "${files[@]}" || failed_linters+=("$name")
}

run_clang_tidy() {
  cmake --preset lint >/dev/null || return
  # The benchmark peers are a separate project, outside the compilation database.
  printf '%s\n' "$@" | sed '\|^bench/lab/peers/|d' |
    xargs --no-run-if-empty /usr/bin/python3 scripts/run_clang_tidy.py build-lint
}

# The configuration selects the packages, so the file names are ignored.
run_mypy() { /usr/bin/python3 -m mypy; }

# Debian 12 has no ruff package.
PATH=$RUFF_PREFIX/bin:$PATH
if [[ ! -x $RUFF_PREFIX/bin/ruff ]] && command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$RUFF_PREFIX" --channel conda-forge "ruff=$RUFF_VERSION"
fi

readonly CLANG_FORMAT_FILES='\.(h|c|cc|java)$' PYTHON_FILES='\.pyi?$'
if $applies_fixes; then
  run_linter clang-format "$CLANG_FORMAT_FILES" clang-format-14 -i
fi
run_linter clang-format "$CLANG_FORMAT_FILES" clang-format-14 --dry-run --Werror
if command -v ruff >/dev/null; then
  if $applies_fixes; then
    run_linter ruff "$PYTHON_FILES" ruff check --quiet --fix-only
    run_linter ruff-format "$PYTHON_FILES" ruff format --quiet
  fi
  run_linter ruff "$PYTHON_FILES" ruff check --output-format=concise
  run_linter ruff-format "$PYTHON_FILES" ruff format --check --output-format=concise
else
  echo "Skipping ruff: install it, or install micromamba so that this script can." >&2
fi
run_linter mypy "$PYTHON_FILES" run_mypy
run_linter shellcheck '\.sh$|^\.ci/run$|^packaging/server_scripts/' shellcheck
if $runs_tidy; then
  run_linter clang-tidy '\.cc$' run_clang_tidy
fi

if ((${#failed_linters[@]} > 0)); then
  echo "Failed: ${failed_linters[*]}" >&2
  exit 1
fi
echo "All linters passed."
