#!/bin/bash
# Usage: run_fuzzers.sh SECONDS
# Runs all libFuzzer programs of build-fuzz/ at once, each on one core. Corpora, logs and the inputs
# of findings are kept under build-fuzz/runs/.
set -euo pipefail
cd "$(dirname "$0")/../build-fuzz"

declare -A process_ids
for program in bin/*_fuzzer; do
  directory=runs/$(basename "$program")
  mkdir -p "$directory/corpus"
  # The stateful programs read an input as a list of operations, so any bytes are a useful seed.
  for size in 16 64 256 1024 4096; do
    head --bytes="$size" /dev/urandom >"$directory/corpus/random-$size"
  done
  # Leaks are reported at exit. A check after each input would take most of a threaded program's time.
  UBSAN_OPTIONS=print_stacktrace=1 "$program" -max_total_time="$1" -timeout=30 -len_control=0 \
    -detect_leaks=0 -artifact_prefix="$directory/" "$directory/corpus" &>"$directory/log" &
  process_ids[$directory]=$!
done

exit_status=0
for directory in "${!process_ids[@]}"; do
  wait "${process_ids[$directory]}" || exit_status=1
  echo "build-fuzz/$directory/log: $(grep -E '^(Done|SUMMARY)' "$directory/log" | tail -n 1)"
done
exit "$exit_status"
