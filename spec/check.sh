#!/usr/bin/env bash
# Checks each property over every run of the model, and then that it fails without each rule behind it.
# Usage: check.sh SPIN [PROPERTY RULE]. With a property and a rule, prints the run that breaks it.
set -euo pipefail
spin=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
model=$(cd "$(dirname "$0")" && pwd)/changeover.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$model" "$work"
cd "$work"

properties=(
  "one_block_per_height TWO_THIRDS SIGNING_GUARD NO_WAY_BACK"
  "no_old_authority NO_WAY_BACK WHOLE_SWAP HANDOFF_AT_H1"
  "clients_can_cross ARCHIVE READY_IS_FULL GATE STAY_UNTIL_L1 COURIER"
  "hub_order_is_kept IN_SEQUENCE FOLD PROVEN_CHANNEL"
)

# Prints "holds" only if the search was whole, and "fails" only if it was the property that did.
search() {
  "$spin" "$@" -a changeover.pml >/dev/null
  "${CC:-cc}" -w -O1 -DSAFETY -DNOREDUCE -o pan pan.c
  ./pan -m10000 -w22 >report
  if grep -q 'assertion violated' report && ! grep -q 'invalid array index' report; then
    echo fails
  elif grep -q 'errors: 0' report && ! grep -Eq 'Search not completed|depth too small' report; then
    echo holds
  fi
}

expect() {
  local subject=$1 verdict=$2 condition=$3
  shift 3
  if [ "$(search "$@")" != "$verdict" ]; then
    cat report
    echo "Expected that $subject $verdict $condition." >&2
    exit 1
  fi
  printf '%-20s %s %-22s %8s states\n' "$subject" "$verdict" "$condition" "$(awk '/states, stored/ {print $1}' report)"
}

if [ $# -eq 3 ]; then
  expect "$2" fails "without $3" -DPROPERTY="$2" -DWITHOUT="$3"
  "$spin" -DPROPERTY="$2" -DWITHOUT="$3" -t -g -p changeover.pml |
    awk 'NF == 3 && $2 == "=" && $1 !~ /sizeOf|signs/ && last[$1] != $3 "" { last[$1] = $3; print $1, $2, $3 }'
  exit
fi

expect "every property" holds "in every run"
for line in "${properties[@]}"; do
  property=${line%% *}
  for rule in ${line#* }; do
    expect "$property" fails "without $rule" -DPROPERTY="$property" -DWITHOUT="$rule"
  done
done
