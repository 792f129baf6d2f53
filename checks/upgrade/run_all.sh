#!/usr/bin/env bash
# Usage: checks/upgrade/run_all.sh NEW_PROGRAM OLD_PROGRAM...
#
# Upgrades the directories and backups of each OLD_PROGRAM. Meanwhile it upgrades a running network of 36 nodes of the
# first one, and one of 15 nodes of the second; both must be release 0.5.0 or later. It prints PASS or FAIL for each case.
# It needs Python 3.11, strace, and 200 loopback ports from BASE_PORT on.
set -euo pipefail
directory=$(dirname "$0") new_program=${1:?usage: run_all.sh NEW_PROGRAM OLD_PROGRAM...} base_port=${BASE_PORT:-22000}
shift
export PYTHONDONTWRITEBYTECODE=1
process_ids=() status=0

run_check() { python3 "$directory/$1" "$2" "$new_program" "${@:3}"; }

run_check rolling_upgrade.py "${1:?name an OLD_PROGRAM}" --base-port $((base_port + 20)) --node-count 36 &
process_ids+=($!)
if (($# > 1)); then
  run_check rolling_upgrade.py "$2" --base-port $((base_port + 100)) --node-count 15 &
  process_ids+=($!)
fi
for old_program; do run_check stored_data.py "$old_program" --base-port "$base_port" || status=1; done
for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
exit $status
