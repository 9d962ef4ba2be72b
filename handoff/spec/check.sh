#!/usr/bin/env bash
# Checks each property over every run of its model, and then that it fails without each rule behind it.
# Usage: check.sh SPIN [PROPERTY RULE]. With a property and a rule, prints the run that breaks it.
set -euo pipefail
spin=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")"/*.pml "$work"
cd "$work"

properties=(
  "changeover one_block_per_height TWO_THIRDS SIGNING_GUARD NO_WAY_BACK"
  "changeover no_old_authority NO_WAY_BACK WHOLE_SWAP HANDOFF_AT_H1"
  "changeover clients_can_cross ARCHIVE READY_IS_FULL GATE STAY_UNTIL_L1 COURIER"
  "changeover provider_order_is_kept IN_SEQUENCE FOLD PROVEN_CHANNEL"
  "route never_hands_to_absent FRESH_HEARTBEATS STAY_IF_PLANNED"
  "route clients_cross_all EVERY_HANDOFF"
  "route sets_are_the_sources INCUMBENT_ONLY JUDGE_BY_HEIGHT"
  "route provider_left_in_order CLOSE_AFTER_L NEW_CONSUMER"
  "activeset never_a_replaced_set PROVE_NEWEST PROOF_PER_PLAN ALL_RECEIVED WHOLE_QUEUE FOLD_ONCE"
  "activeset the_swap_is_made PROVE_SILENCE"
  "activeset shed_until_heard CAP_ONLY_NEW SHED_UNOFFERED"
  "activeset a_notice_counts_once NOTICE_ONCE"
  "activeset only_a_notice_sheds NEEDS_NOTICE NONE_PASSED"
  "activeset shed_within_the_cap CAP_OF_PRESENT SHED_FILL PART_STAYS"
  "hold a_hold_keeps_its_cap CAP_OF_HELD UNKNOWN_STAYS"
  "hold no_held_stake_sits CAP_OF_HELD UNKNOWN_STAYS"
  "hold the_dropped_stay_out STILL_OFFERED"
  "hold the_source_is_told QUIET_IN_HOLD TELL_AT_END"
  "follow no_forgery_counts WAIT_DELAY DISCARD AFTER_RECOVERY"
  "follow no_proof_is_undone HEIGHTS_RISE"
  "follow only_the_live_sit ONLY_READY LIVE_QUORUM"
  "follow a_day_behind_skips SMALL_STEPS"
  "follow enough_stay_seated FLOOR"
  "follow no_borrowed_power STAKINGS_OWN ONLY_BONDED YOUNG_SET PROVE_AGAIN STAKE_BACKS"
  "follow out_until_heard HEARD_SINCE MAY_YET_LAND"
  "follow the_cap_is_kept CAPPED BY_OPERATOR"
  "follow only_removed_moves TAKE_NOTHING"
  "overlap the_same_quorums SCALED COUNTERWEIGHT"
  "overlap no_old_seat_proposes SIT_OUT"
  "overlap first_set_is_exact EXACT_FIRST"
  "overlap clients_can_skip STAY_IN_OVERLAP CARRY_OVER"
  "overlap the_old_stake_answers SETTLE_AFTER_END"
)

# Prints "holds" only if the search was whole, and "fails" only if it was the property that did.
search() {
  rm -f pan pan.c # or a model that does not compile would get the last one's verdict
  "$spin" "$@" -a "$model.pml" >report && "${CC:-cc}" -w "$optimise" -DSAFETY -DNOREDUCE -o pan pan.c || return 0
  ./pan -m1000000 -w22 >report
  if grep -q 'assertion violated' report && ! grep -q 'invalid array index' report; then
    echo fails
  elif grep -q 'errors: 0' report && ! grep -Eq 'Search not completed|depth too small' report; then
    echo holds
  fi
}

expect() {
  local subject=$1 verdict=$2 condition=$3 optimise=-O1
  shift 3
  [ "$verdict" = holds ] || optimise=-O0 # a failure takes longer to compile than to find
  if [ "$(search "$@")" != "$verdict" ]; then
    cat report
    echo "Expected that $subject $verdict $condition." >&2
    exit 1
  fi
  printf '%-21s %s %-24s %8s states\n' "$subject" "$verdict" "$condition" "$(awk '/states, stored/ {print $1}' report)"
}

if [ $# -eq 3 ]; then
  model=$(basename "$(grep -l "define $2 " ./*.pml)" .pml)
  expect "$2" fails "without $3" -DPROPERTY="$2" -DWITHOUT="$3"
  "$spin" -DPROPERTY="$2" -DWITHOUT="$3" -t -g -p "$model.pml" |
    awk 'NF == 3 && $2 == "=" && $1 !~ /sizeOf|signs/ && last[$1] != $3 "" { last[$1] = $3; print $1, $2, $3 }'
  exit
fi

for model in changeover route activeset hold follow overlap; do
  expect "all of $model.pml" holds "in every run"
done
for line in "${properties[@]}"; do
  read -r model property rules <<<"$line"
  for rule in $rules; do
    expect "$property" fails "without $rule" -DPROPERTY="$property" -DWITHOUT="$rule"
  done
done
