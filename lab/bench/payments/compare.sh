#!/usr/bin/env bash
# Measures each contender in turn, round after round, and prints this version's fast node last. "make bench-payments" runs it.
#
#   compare.sh OUT [FLAGS OF bench-payments]
#
# ROUNDS  by default 3
set -euo pipefail

root=$(cd "$(dirname "$0")/../../.." && pwd)
out=$(realpath -m "${1:?name a folder for the earlier version and the logs}")
flags=("${@:2}")
released=$out/f060093

if [[ ! -x $released/bin/larkspurd ]]; then
	mkdir -p "$released"
	git -C "$root" archive f060093 | tar -x -C "$released"
	go build -C "$released/lab" -buildvcs=false -o ../bin/ ./cmd/larkspurd
fi

# measure NAME PROGRAM KIND [FLAGS]
measure() {
	"$root/bin/bench-payments" --dir "$out" --program "$2" --node "$3" "${@:4}" "${flags[@]}" | tee "$out/$1-$round.log" |
		tail -n 1 | sed "s/^/$(printf '%-18s' "$1")/"
}

for round in $(seq "${ROUNDS:-3}"); do
	measure stock-0.55 "$root/bin/sdk55/larkspurd-peer" stock \
		--app block-executor=block-stm,block-stm-pre-estimate=true,iavl-disable-fastnode=false,iavl-cache-size=781250
	measure f060093-standard "$released/bin/larkspurd" stock --payments 30000 # it needs an account's payments in order
	measure f060093-fast "$released/bin/larkspurd" fast --payments 200000
	measure standard "$root/bin/larkspurd" standard
	measure fast "$root/bin/larkspurd" fast
done
