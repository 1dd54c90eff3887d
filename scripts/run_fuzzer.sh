#!/usr/bin/env bash
# Runs one libFuzzer program from a fixed seed and tests/fuzz/corpus/<name>, if that exists.
set -euo pipefail

(($# == 2)) || { echo "usage: $0 build/fuzz/bin/<name>_fuzzer SECONDS" >&2; exit 2; }
fuzzer=$1
name=$(basename "$fuzzer" _fuzzer)
output_directory=$(dirname "$fuzzer")/../output/$name
seed_corpus=$(dirname "$0")/../tests/fuzz/corpus/$name

rm -rf "$output_directory"
mkdir -p "$output_directory/corpus"
[[ ! -d $seed_corpus ]] || cp "$seed_corpus"/* "$output_directory/corpus"

if ! "$fuzzer" -seed=1 -max_total_time="$2" -timeout=60 -print_funcs=0 \
  -artifact_prefix="$output_directory/" "$output_directory/corpus" \
  > "$output_directory/log" 2>&1; then
  tail -n 60 "$output_directory/log"
  echo "${name}_fuzzer failed; the input is in $output_directory"
  exit 1
fi
echo "${name}_fuzzer: $(tail -n 1 "$output_directory/log")"
