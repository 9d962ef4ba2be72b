#!/usr/bin/env bash
# Rehearses one scenario with this version, on its fast nodes and on the chain's own start, with the first
# working version, and with four stock changeovers, round after round, and prints the table.
# It adds to whatever rounds OUT holds. "make baseline" runs it.
#
#   compare.sh OUT [ROUNDS]
#
# AT_ONCE   how many networks run side by side; by default one for every eight cores
# FIRST     a built checkout of the first working version; by default one is made in OUT
# SCENARIO  by default the one beside this script
set -euo pipefail

first_commit=2cfa8ee76922a5975a929722173a2ed503e22111
root=$(cd "$(dirname "$0")/../../.." && pwd)
out=${1:?name a folder for the runs}
rounds=${2:-3}
scenario=${SCENARIO:-$root/lab/bench/baseline/scenario.toml}
at_once=${AT_ONCE:-$(($(getconf _NPROCESSORS_ONLN) / 8))}
first=${FIRST:-$out/first-version}

if [[ ! -x $first/bin/changeover ]]; then
	mkdir -p "$first"
	git -C "$root" archive $first_commit | tar -x -C "$first"
	make -C "$first" build
fi

# run CONTENDER PROGRAM [FLAGS]: a run that fails is a row like any other.
run() {
	local dir=$out/$1/$round
	while (($(jobs -pr | wc -l) >= (at_once > 1 ? at_once : 1))); do wait -n || true; done
	mkdir -p "$out/$1"
	{
		"$2" rehearse "$scenario" --out "$dir" "${@:3}" >"$dir.log" 2>&1 || echo "$dir: $(tail -n 1 "$dir.log")"
		rm -rf "$dir/homes"
	} &
}

stock=$root/bin/bench-baseline early=(--notice 90) late=(--notice 10)
for ((round = 1; rounds > 0; round++)); do
	[[ -e $out/1-this-version/$round ]] && continue
	run 1-this-version "$root/bin/changeover"
	run 2-own-start "$root/bin/changeover" --set chain.node=stock
	run 3-first-version "$first/bin/changeover"
	run 6-stock-by-the-book-early "$stock" --filter "${early[@]}"
	run 7-stock-by-the-book-late "$stock" --filter "${late[@]}"
	run 4-stock-expert-early "$stock" --header "${early[@]}"
	run 5-stock-expert-late "$stock" --header "${late[@]}"
	wait
	rounds=$((rounds - 1))
done
"$stock" table "$scenario" "$out"
