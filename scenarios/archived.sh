#!/usr/bin/env bash
# Usage: scenarios/archived.sh ARCHIVERS FOLDER [FLAGS OF tallylab run]
#
# Plays width/payments.toml while each of the first ARCHIVERS members archives it below FOLDER. Compare 7 with 0.
# Archivers have machines of their own in use, so here they get the last quarter of the cores, and FOLDER
# should not be on the servers' disk. It needs Linux, and tallylab and tallylog on the PATH.
set -euo pipefail
count=$1 archives=$(mktemp -d -p "$2") data=$(mktemp -d) cores=$(nproc)
shift 2
trap 'jobs -p | xargs -r kill; wait; rm -rf "$archives" "$data"' EXIT

TMPDIR=$data taskset -c "0-$((cores * 3 / 4 - 1))" tallylab run "$(dirname "$0")/width/payments.toml" "$@" &
lab=$!
if ((count > 0)); then
	sleep 4 # half of the lab's setup
	plan=$(echo "$data"/tallylab-*/plan)
	tallylog topic update payments --archives "$(seq -s, -f bank-%g 0 $((count - 1)))" --profile "$plan/client.toml" >&2
	for ((i = 0; i < count; i++)); do
		taskset -c "$((cores * 3 / 4))-$((cores - 1))" tallylog archive run --to "$archives/$i" --profile "$plan/broker-$i/client.toml" &
	done
fi
wait $lab
