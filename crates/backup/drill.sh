#!/bin/bash
# Backs up a cluster under load, restores it, and checks that the money adds up. Prints the times.
#   drill.sh TWINRUN ACCOUNTS TRANSFERS_PER_SECOND SECONDS_PER_STAGE
# The load has two equal stages, and the backup starts with the second.
# $PORT is as for `twinrun dev`.
set -euo pipefail
twinrun=$1 accounts=$2 rate=$3 seconds=$4
work=$(mktemp -d)
exec 3>&1
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

timed() {
    local TIMEFORMAT="$1: %1R s, %1U s user, %1S s system"
    { time "${@:2}" 2>&4; } 4>&2 2>&3
}

start() {
    "$twinrun" dev --dir "$1" --port "${PORT:-0}" >>"$work/dev.log" 2>&1 &
    cluster=$!
    until [ -e "$1/cluster.json" ]; do kill -0 $cluster; sleep 0.05; done
}

add_up() {
    python3 - "$work/export" "$accounts" <<'PYTHON'
import re, sys
found = {b"balance": [0, 0], b"amount": [0, 0]}
with open(sys.argv[1], "rb") as export:
    while lines := b"".join(export.readlines(1 << 24)):
        for field, total in found.items():
            numbers = re.findall(b'"' + field + rb'":(\d+)', lines)
            total[0] += len(numbers)
            total[1] += sum(map(int, numbers))
(accounts, balances), (sends, in_flight) = found.values()
print(f"{accounts} accounts hold {balances}, and {sends} sends hold {in_flight}")
assert accounts == int(sys.argv[2]) and balances + in_flight == accounts * 10**12
PYTHON
    rm "$work/export"
}

start "$work/old"
on_old=(--cluster "$work/old/cluster.json")
timed fund "$twinrun" bench fund "${on_old[@]}" --accounts "$accounts" >/dev/null 2>&1
"$twinrun" bench "${on_old[@]}" --accounts "$accounts" --opening assume --mix transfer \
    --keys uniform --rate "$rate,$rate" --seconds "$seconds" --seed 1 --json \
    >"$work/load" 2>>"$work/dev.log" &
load=$!
sleep $((seconds + 4))
timed backup "$twinrun" backup "$work/backup" "${on_old[@]}" --json
wait $load || echo "the load failed"
tail -1 "$work/load" | python3 -c '
import json, re, sys
run = json.load(sys.stdin)
for stage in run["stages"]:
    print({name: value for name, value in stage.items() if re.match("p[0-9]+_ms$|worst|errors$", name)})
print("audit", run["audit"])' || true
kill $cluster; wait $cluster; rm -r "$work/old"

du -sh "$work/backup" | cut -f1
timed verify "$twinrun" backup --verify "$work/backup" >/dev/null
timed export "$twinrun" export "$work/backup" >"$work/export"
add_up
timed "restore 3 keepers" "$twinrun" restore --replaces "$work/backup" --dir "$work/new" >/dev/null 2>>"$work/dev.log"
rm -r "$work/backup"
timed start start "$work/new"
timed "live export" "$twinrun" export --cluster "$work/new" --rate 1000 >"$work/export"
add_up
