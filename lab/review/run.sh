#!/usr/bin/env bash
# lab/review/run.sh OUT KIND SCENARIO.toml [more flags of changeover rehearse]
#
# Rehearses a scenario with nodes of one kind (fast, standard or mixed) and the recorder beside it, then checks
# the record. Fails if either the rehearsal or the check does.
set -u
[ $# -ge 3 ] || { sed -n '2s/^# /usage: /p' "$0" >&2; exit 2; }
bin=${BIN:-$(dirname "$0")/../../bin}
out=$1 kind=$2 scenario=$3
shift 3
[ ! -e "$out" ] || { echo "$out exists already" >&2; exit 2; }
mkdir -p "$out"
out=$(realpath "$out")
export LARKSPURD_API_ENABLE=true LARKSPURD_API_ADDRESS=tcp://127.0.0.1:0

"$bin/changeover-review" record "$out/rehearsal/endpoints.json" "$out/record.gz" &
recorder=$!
trap 'kill $recorder 2>/dev/null' EXIT
"$bin/changeover" rehearse "$scenario" --out "$out/rehearsal" --set "chain.node=$kind" "$@" >"$out/rehearsal.log" 2>&1
rehearsed=$?
kill $recorder 2>/dev/null
wait $recorder
trap - EXIT

echo "== $scenario, $kind nodes: the rehearsal exited with $rehearsed (see $out/rehearsal.log)"
"$bin/changeover-review" check "$out/record.gz" >"$out/verdict.txt" 2>&1
checked=$?
cat "$out/verdict.txt"
[ $rehearsed = 0 ] && [ $checked = 0 ]
