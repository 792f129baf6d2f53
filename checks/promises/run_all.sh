#!/usr/bin/env bash
# Usage: run_all.sh PROGRAM FIRST_SEED [OUTPUT_DIRECTORY]
# Runs six scenarios at once with the seeds from FIRST_SEED on, and prints one line for each promise. The exit status is that of report.py.
set -euo pipefail
program=$(realpath "${1:?PROGRAM is required}")
first_seed=${2:?FIRST_SEED is required}
output_directory=${3:-$(mktemp -d)}
base_port=${BASE_PORT:-20000}
script_directory=$(dirname "$0")
mkdir -p "$output_directory"
echo "Records and logs are in $output_directory"

trap 'jobs -pr | xargs -r kill' INT TERM
records=()
for scenario in trade trade accounts accounts hosted large; do
  index=${#records[@]}
  directory=$output_directory/$scenario-$((first_seed + index))
  python3 "$script_directory/run_scenario.py" "$program" "$scenario" $((first_seed + index)) "$directory" \
    --base-port $((base_port + 300 * index)) --duration "${DURATION:-360}" >"$directory.log" 2>&1 &
  records+=("$directory.json")
done
wait
python3 "$script_directory/report.py" "${records[@]}"
