#!/usr/bin/env bash
# lab/review/scenarios/machines/run.sh OUT KIND power|besieged [more flags of changeover rehearse]
#
# As lab/review/run.sh, but with the cuts of journal/internal-review-12.md. Each node's machine is a network
# namespace with an ext4 file system of its own, which a cut shuts down unflushed. Needs root, loop devices,
# strace, perl, ip, curl and jq. It runs in namespaces of its own: no packet leaves them, and nothing outlives it.
set -u
[ $# -ge 3 ] || { sed -n '2s/^# /usage: /p' "$0" >&2; exit 2; }
[ $$ = 1 ] || exec unshare --mount --net --pid --fork --kill-child --mount-proc "$BASH" "$0" "$@"
here=$(realpath "$(dirname "$0")")
bin=$(realpath "${BIN:-$here/../../../../bin}")
out=$(realpath -m "$1") kind=$2 name=$3
shift 3
flags=("$here/$name.toml" --set "chain.node=$kind" --hosts "$out/hosts" --binaries "$out/bin" "$@")
case $name in
power) nodes=8 crowds=0 ;;
besieged) nodes=16 crowds=6 ;;
*) echo "there are no cuts for $name" >&2 && exit 2 ;;
esac
[ ! -e "$out" ] || { echo "$out exists already" >&2; exit 2; }
mkdir -p "$out/bin" && cd "$out" || exit 2

say() { echo "$(date +%T.%1N) $*" | tee -a cuts.log; }
give_up() { say "the cuts are incomplete: $*"; exit 1; }

# within SECONDS COMMAND... repeats a command until it succeeds.
within() {
	local end=$((SECONDS + $1))
	shift
	until "$@"; do
		[ $SECONDS -lt $end ] || return 1
		sleep 0.05
	done
}

# each COMMAND NAME... runs it for all at once.
each() {
	local command=$1 one jobs=() failed=0
	shift
	for one; do
		$command "$one" &
		jobs+=($!)
	done
	for one in "${jobs[@]}"; do wait "$one" || failed=1; done
	return $failed
}

# Machines are numbered. The first, 1, is where this script runs, and is never struck. Strangers' have public
# addresses, since a node takes a private one for its operator's own.
address() { if [ "$1" -le $((1 + nodes)) ]; then echo "10.12.0.$1"; else echo "198.51.100.$1"; fi; }
mac() { printf '02:00:00:00:00:%02x' "$1"; }
format() { rm -f "m$1.img" && truncate -s 3G "m$1.img" && mkfs.ext4 -q -E lazy_journal_init=1 "m$1.img"; }
attach() { mkdir -p "m$1" && mount -o loop,noinit_itable "m$1.img" "m$1"; }
sizes() { find "m$1/homes" -type f -printf '%p %s\n' | sort; }
signal() { ip netns pids "m$2" | xargs -r kill "-$1" 2>/dev/null; }
is_idle() { signal KILL "$1"; [ -z "$(ip netns pids "m$1")" ]; }

boot() {
	ip netns add "m$1" &&
		ip link add name "wire$1" type veth peer name eth0 address "$(mac "$1")" netns "m$1" &&
		ip link set "wire$1" master switch up &&
		ip -n "m$1" -batch - <<-END || return
			link set lo up
			link set eth0 up
			address add $(address "$1")/32 dev eth0
			route add 10.12.0.0/24 dev eth0
			route add 198.51.100.0/24 dev eth0
		END
	sleep 1 # as on any machine, connections are refused before the programs start
	setsid -f nsenter --net="/run/netns/m$1" "$bin/changeover" rehearse "${flags[@]}" --out "$out/m$1" --host "m$1" >>"m$1.log" 2>&1
}

# The rest take the names of nodes.
machine() { grep -lE "^.* runs $1; " m*.log | tr -dc 0-9; }
home() { echo "m$(machine "$1")/homes/$1"; }
pid() { pgrep -f -- "--home $out/$(home "$1") " | head -1; }
freeze() { signal STOP "$(machine "$1")"; }
logged() { grep -qsE "$1" "m$(machine "$2")/logs/$2.log"; }
narrated() { grep -qsE "$1" rehearsal.log; }
await() { within 300 narrated "$1" || give_up "the rehearsal never said '$1'"; }

height() {
	local port
	port=$(sed -nE '/^\[rpc\]/,/^\[/s/^ *laddr.*:([0-9]+).*/\1/p' "$(home "$1")/config/config.toml" 2>/dev/null)
	curl -sm 1 "http://$(address "$(machine "$1")"):$port/abci_info" | jq -r '.result.response.last_block_height // empty'
}
has_block() { [ "$(height "$2")" -ge "$1" ] 2>/dev/null; }

# freeze_at_sync NODE FILE... skips its next sync of any of those in its data folder, and stops it there.
freeze_at_sync() {
	local node=$1 file paths=() tracer
	shift
	for file; do paths+=(-P "$out/$(home "$node")/data/$file"); done
	: >"$node.trace"
	strace -fqqy -p "$(pid "$node")" -o "$node.trace" "${paths[@]}" -e signal=none -e trace=fsync,fdatasync -e inject=fsync,fdatasync:retval=0:signal=STOP &
	tracer=$!
	within 5 grep -q INJECTED "$node.trace"
	freeze "$node"
	kill $tracer && wait $tracer
	file=$(sed -nE 's|.*/data/(.*)>.*|\1|p' "$node.trace" | head -1)
	say "  $node is frozen: ${file:+at the sync of }${file:-the trap missed}"
}

# freeze_in_commit HEIGHT NODE. The store's log is named for the first block after a checkpoint.
freeze_in_commit() {
	within 20 has_block $(($1 - 1)) "$2"
	freeze_at_sync "$2" "chunked.db/$(ls "$(home "$2")/data/chunked.db" | grep ^log- | tail -1)" "$(printf 'chunked.db/log-%012d' "$1")"
}
freeze_in_checkpoint() { within 20 has_block $(($1 - 1)) "$2"; freeze_at_sync "$2" chunked.db/chunks; }
next_checkpoint() { echo $((($(height "$1") + 11) / 10 * 10)); }
freeze_on_log() { within 60 logged "$1" "$2"; freeze "$2"; say "  $2 is frozen after: $(grep -E 'module=join|Handshake' "m$(machine "$2")/logs/$2.log" | tail -1 | cut -c1-80)"; }
freeze_in_fetch() { case $1 in new0 | new1) freeze_on_log "Fetched the checkpoint's index" "$1" ;; *) freeze_on_log 'Completed ABCI Handshake' "$1" ;; esac; }

unplug() {
	local m
	m=$(machine "$1")
	signal STOP "$m"
	ip link delete "wire$m" # so that no peer hears its connections close
	sizes "$m" >"m$m.before"
	cp -r "m$m/logs" "m$m-logs-$(date +%s)"
	# EXT4_IOC_SHUTDOWN, with NOLOGFLUSH. It must never reach the file system that OUT is on.
	mountpoint -q "m$m" && perl -e 'open my $d, "<", shift or die $!; my $how = pack "L", 2; ioctl $d, 0x8004587D, $how or die $!' "m$m" &&
		within 20 is_idle "$m" && ip netns delete "m$m" && within 20 umount "m$m" 2>/dev/null && attach "$m" || return
	say "  $1 lost $(sizes "$m" | join -a1 "m$m.before" - | awk '$2 > $3 + 0 { n++; b += $2 - $3 } END { print b + 0, "bytes of", n + 0, "files" }')"
}
power_off() { say "power off: $*"; each freeze "$@"; each unplug "$@" || give_up "could not cut $*"; }
replug() { boot "$(machine "$1")"; }
power_on() { say "power on: $*"; each replug "$@" || give_up "could not start $*"; }
take_key() { touch "$(home "$1").take-key"; } # its operator runs that command before the next start
power_cycle() { power_off "$@"; sleep 2; power_on "$@"; }
retire() { say "gone for good: $*"; mkdir -p m1/homes/gone; for node; do touch "m1/homes/gone/$node"; done; }

# resumed NODE... returns once they have all committed a new block.
resumed() {
	within 120 has_block 1 "$1" && each "within 120 has_block $(($(each height "$@" | sort -n | tail -1) + 2))" "$@" || give_up "no new block on $*"
	say "resumed at $(height "$1")"
}

# wires cut|mend "NODE..." "NODE..." has two groups silently lose each other's packets, or no longer.
wires() {
	local a b
	say "$1 the wires between $2 and $3"
	for a in $(for node in $2; do machine "$node"; echo; done); do for b in $(for node in $3; do machine "$node"; echo; done); do
		ip -n "m$a" neighbour replace "$(address "$b")" dev eth0 lladdr "$(if [ "$1" = cut ]; then mac 255; else mac "$b"; fi)"
		ip -n "m$b" neighbour replace "$(address "$a")" dev eth0 lladdr "$(if [ "$1" = cut ]; then mac 255; else mac "$a"; fi)"
	done; done
}

old=(old0 old1 old2 old3) new=(new0 new1 new2 new3)

cut_all_at_l() {
	await ' committed .*L = '
	each "freeze_in_commit $(sed -nE 's/.* committed .*L = ([0-9]+).*/\1/p' rehearsal.log | tail -1)" "${old[@]}" "${new[@]}"
	power_off "${old[@]}" "${new[@]}"
	sleep 2
}

freeze_in_next_checkpoint() { each "freeze_in_checkpoint $(next_checkpoint "$1")" "$@"; }

power() {
	sleep 20
	each "freeze_in_checkpoint $(next_checkpoint old0)" "${old[@]}"
	power_cycle "${old[@]}"
	resumed "${old[@]}"

	await 'approved the plan'
	each freeze_in_fetch "${new[@]}"
	power_cycle "${new[@]}"

	cut_all_at_l
	retire "${old[@]}"
	power_on "${new[@]}"
	resumed "${new[@]}"

	freeze new3 && cp -a "$(home new3)" backup && signal CONT "$(machine new3)"
	wires cut "new0 new1" "new2 new3"
	sleep 5
	power_cycle "${new[@]}" # which mends the wires
	resumed "${new[@]}"

	power_off new3
	say "new3 is restored from a backup"
	rm -r "$(home new3)" && mv backup "$(home new3)" && sync -f "$(home new3)"
	take_key new3
	power_on new3
	resumed "${new[@]}"

	narrated 'fault begins: wipe' || {
		freeze_in_next_checkpoint "${new[@]}"
		power_cycle "${new[@]}"
	}
	narrated 'fault begins: wipe' && give_up "the wipe came due before the other cuts were over"

	# The scenario's own wipe tells the audit, but leaves the config folder. A new disk has only what the rehearsal
	# writes before any first start: keys, genesis, settings and a sign state of zero.
	await 'fault begins: wipe'
	local wiped m mark
	wiped=$(sed -nE 's/.*fault begins: wipe.*\[(.*)\]/\1/p' rehearsal.log | head -1) m=$(machine "$wiped")
	sleep 1 # for its last votes to reach the record
	mark=$(echo "m$m"/homes/founded-*)
	power_off "$wiped"
	umount "m$m" && format "$m" && attach "$m" && mkdir "m$m/homes" && touch "$mark" || give_up "could not replace the disk"
	say "$wiped has a new disk"
	take_key "$wiped"
	power_on "$wiped"
	resumed "${new[@]}"

	# The audit excuses a node that has lost its machine from voting again, so make the chain need that vote.
	local other=new1 node rest=()
	[ "$wiped" != $other ] || other=new0
	for node in "${new[@]}"; do [ "$node" = $other ] || rest+=("$node"); done
	power_off $other
	resumed "${rest[@]}"
	power_on $other
	resumed "${new[@]}"
}

besieged() {
	local old_sentries=("${old[@]/%/-sentry0}") new_sentries=("${new[@]/%/-sentry0}")
	await 'fault begins: attack'
	sleep 10
	freeze_in_next_checkpoint "${old[@]}"
	power_cycle "${old[@]}"
	resumed "${old[@]}"

	cut_all_at_l
	power_on "${old[@]}" "${new[@]}"
	resumed "${new[@]}"

	local apart="new0 ${new_sentries[0]}" rest="${old[*]} ${old_sentries[*]} ${new[*]:1} ${new_sentries[*]:1}"
	wires cut "$apart" "$rest"
	sleep 12
	wires mend "$apart" "$rest"
	resumed "${new[@]}"

	power_off "${old[@]}" "${old_sentries[@]}"
	retire "${old[@]}" "${old_sentries[@]}"
	sleep 5
	each "freeze_in_commit $(($(height new0) + 2))" "${new[@]}"
	power_cycle "${new[@]}" "${new_sentries[@]}"
	resumed "${new[@]}"
}

# The nodes' binary, behind a step that has them write a checkpoint at every tenth block.
ln -s "$bin"/* bin/ && rm bin/larkspurd
cat >bin/larkspurd <<EOF && chmod +x bin/larkspurd
#!/bin/sh
settings=\$HOME/config/app.toml
[ ! -f "\$settings" ] || grep -q checkpoint-interval "\$settings" || sed -i '/^\[changeover\]/a checkpoint-interval = 10' "\$settings"
case \$1 in start | join) ! rm "\$HOME.take-key" 2>/dev/null || "$bin/larkspurd" take-key --home "\$HOME" ;; esac
exec "$bin/larkspurd" "\$@"
EOF

# The memory that each claims leaves room for one node, or three strangers, so all else is put on the first.
others=$(seq 2 $((1 + nodes + crowds)))
echo "m1 $(address 1) 256 64 100" >hosts
for m in $others; do echo "m$m $(address "$m") 1 $(if [ "$m" -le $((1 + nodes)) ]; then echo 0.52; else echo 0.095; fi) 3"; done >>hosts
mount -t tmpfs none /run && ip -batch - <<EOF || exit 2
link set lo up
link add name switch address $(mac 1) type bridge
link set switch up
address add $(address 1)/24 dev switch
route add 198.51.100.0/24 dev switch
EOF
for m in $others; do format "$m" && attach "$m" || exit 2; done
ip netns add spare # the first of these sets up their folder, which two cannot do at once

"$bin/changeover-review" record m1/endpoints.json record.gz &
recorder=$!
"$bin/changeover" rehearse "${flags[@]}" --out "$out/m1" --host m1 >rehearsal.log 2>&1 &
rehearsal=$!
(
	# shellcheck disable=SC2086
	each boot $others || give_up "could not start the machines"
	await 'load begins'
	for m in $others; do sync -f "m$m"; done
	"$name"
	narrated 'load ends' && give_up "the load ended before they did"
	touch cuts.done
) &
wait $rehearsal
rehearsed=$?
kill $recorder 2>/dev/null
wait $recorder
for m in $others; do cp -r "m$m/logs" "m$m-logs-end"; done

echo "== $name, $kind nodes: the rehearsal exited with $rehearsed (see $out/rehearsal.log)"
[ -e cuts.done ] || echo "Not every cut was made (see $out/cuts.log)"
"$bin/changeover-review" check record.gz >verdict.txt 2>&1
checked=$?
cat verdict.txt
[ $rehearsed = 0 ] && [ $checked = 0 ] && [ -e cuts.done ]
