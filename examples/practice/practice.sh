#!/usr/bin/env bash
# A network on which to follow the guides by hand: see docs/guides/practice.md.
# It uses only each chain's own command line, and Hermes. It takes no step of a changeover.
set -euo pipefail

usage() {
	echo "usage: $0 up DIR provider|follow|linked|expiring|alone|stock|consumer|democracy|authority | down DIR [MACHINE...]" >&2
	exit 2
}
fail() {
	echo "$0: $*" >&2
	exit 1
}

[ $# -ge 2 ] || usage
root=$(cd "$(dirname "$0")/../.." && pwd)
dir=$(realpath -m "$2")
net=${PRACTICE_NET:-127.0.77}

# Each machine has a folder for its home, and an address, so that all can use the usual ports.
olds=(old1 old2 old3)
news=(new1 new2 new3)
machines=("${olds[@]}" "${news[@]}" rpc team courier link relayer1 relayer2 new4 new5 rpc2 spare provider)

address() {
	for i in "${!machines[@]}"; do
		if [ "${machines[i]}" = "$1" ]; then echo "$net.$((i + 1))"; fi
	done
}
# A new validator's node of the provider has an address of its own.
provider_address() { echo "$net.10${1#new}"; }

has_link() { [[ $kind != alone && $kind != stock ]]; }
has_provider() { [[ $kind == provider || $kind == follow ]]; }

# on MACHINE COMMAND...
on() (
	# shellcheck source=/dev/null
	source "$dir/$1/env"
	"${@:2}"
)

# spawn MACHINE COMMAND... leaves it running, with a log and a process id in the machine's folder.
spawn() (
	# shellcheck source=/dev/null
	source "$dir/$1/env"
	nohup "${@:2}" >"$2.log" 2>&1 3>&- &
	echo $! >"$2.pid"
)

make_machine() {
	local name=$1 ip provider=new1
	ip=$(address "$name")
	if [[ $name == new[123] ]]; then provider=$name; fi
	mkdir "$dir/$name"
	cat >"$dir/$name/env" <<-END
		export HOME="$dir/$name" PATH="$dir/bin:\$PATH" PS1='$name\$ '
		cd "\$HOME"
		# What the guides call for.
		export NAME=$name MY_RPC=http://$ip:26657 CHAIN_RPC=http://$(address rpc):26657
		export PROVIDER_RPC=http://$(provider_address $provider):26657 LINK_RPC=http://$(address link):26657
		export MY_HOST=$ip OTHER_RPC=http://$(address rpc2):26657 LINKS="--link \$LINK_RPC"
		export PUBLIC="$dir/public" LISTINGS="\${PRACTICE_SITE:-$dir/public}"
		export ROSTER="\$LISTINGS/roster.txt" CHAIN_REST=http://$(address rpc):1317 CHAIN_GRPC=$(address rpc):9090 VIEW=$(address team):3004
		# What client.toml would say.
		export LARKSPURD_CHAIN_ID=larkspur-1 LARKSPURD_NODE=tcp://$(address rpc):26657 LARKSPURD_KEYRING_BACKEND=test
		# What a machine of its own would not need.
		export LARKSPURD_P2P_LADDR=tcp://$ip:26656 LARKSPURD_RPC_LADDR=tcp://$ip:26657 LARKSPURD_GRPC_ADDRESS=$ip:9090
		export LARKSPURD_API_ADDRESS=tcp://$ip:1317
		export LARKSPURD_P2P_ALLOW_DUPLICATE_IP=true LARKSPURD_P2P_ADDR_BOOK_STRICT=false
	END
	if [ "$kind" = alone ]; then
		# This daemon has another name for its home, and keeps its state in IAVL, which new nodes fetch as snapshots.
		ln -s .larkspur "$dir/$name/.pricefeed"
		mkdir "$dir/$name/.larkspur"
		echo "export LINKS= LARKSPURD_STATE_SYNC_SNAPSHOT_INTERVAL=3 LARKSPURD_CONSENSUS_TIMEOUT_COMMIT=4s" >>"$dir/$name/env"
	elif [ "$kind" = stock ]; then
		echo "export LINKS= GENESIS=\"$dir/rpc/.larkspur/config/genesis.json\" LARKSPURD_STATE_SYNC_SNAPSHOT_INTERVAL=20" \
			"LARKSPURD_CONSENSUS_TIMEOUT_COMMIT=1s LARKSPURD_STATESYNC_DISCOVERY_TIME=5s LARKSPURD_RPC_PPROF_LADDR=$ip:6060" >>"$dir/$name/env"
	else
		# Quick blocks make for quick handshakes.
		echo "export LARKSPURD_CONSENSUS_TIMEOUT_COMMIT=400ms" >>"$dir/$name/env"
	fi
	if has_provider && [[ $name == new[123] || $name == team ]]; then
		on "$name" providerd config set client chain-id meridian-1
		on "$name" providerd config set client keyring-backend test
		on "$name" providerd config set client node "tcp://$(provider_address $provider):26657"
	fi
}

# new_key MACHINE DAEMON KEY prints the key's address, and leaves KEY.json in the machine's folder.
new_key() { on "$1" "$2" keys add "$3" --keyring-backend test --output json | tee "$dir/$1/$3.json" | jq -r .address; }

# found DAEMON FOLDER CHAIN DENOM EDIT HOLDERS VALIDATOR... writes a chain's genesis file on its validators' machines.
found() {
	local daemon=$1 folder=$2 chain=$3 denom=$4 edit=$5 holders=$6 first=$7 name holder
	local genesis=$dir/$first/$folder/config/genesis.json
	for name in "${@:7}"; do
		holders+=" $(new_key "$name" "$daemon" operator)"
		on "$name" "$daemon" init "$name" --chain-id "$chain" --default-denom "$denom"
	done
	for holder in $holders; do
		on "$first" "$daemon" genesis add-genesis-account "$holder" "1000000000000$denom"
	done
	jq "$edit" "$genesis" >"$genesis.new" && mv "$genesis.new" "$genesis"
	mkdir -p "$dir/$first/$folder/config/gentx"
	for name in "${@:7}"; do
		[ "$name" = "$first" ] || cp "$genesis" "$dir/$name/$folder/config/"
		on "$name" "$daemon" genesis gentx operator "100000000000$denom" --chain-id "$chain" --keyring-backend test \
			--ip 127.0.0.1 --output-document "$dir/$first/$folder/config/gentx/$name.json"
	done
	on "$first" "$daemon" genesis collect-gentxs
	for name in "${@:8}"; do cp "$genesis" "$dir/$name/$folder/config/"; done
}

start_chain() {
	local name peers=() nodes=("${olds[@]}" rpc rpc2) edit
	edit='.app_state.gov.params += {voting_period: "30s", expedited_voting_period: "10s"}'
	[ "$kind" != alone ] || edit+=' | .consensus.params.abci.vote_extensions_enable_height = "1"'
	found larkspurd .larkspur larkspur-1 ulark "$edit" "$1" "${olds[@]}"
	for name in rpc rpc2; do
		on "$name" larkspurd init "$name"
		echo "export LARKSPURD_API_ENABLE=true" >>"$dir/$name/env"
		cp "$dir/old1/.larkspur/config/genesis.json" "$dir/$name/.larkspur/config/"
	done
	for name in "${nodes[@]}"; do peers+=("$(on "$name" larkspurd comet show-node-id)@$(address "$name"):26656"); done
	for name in "${nodes[@]}"; do
		spawn "$name" larkspurd start --p2p.persistent_peers "$(IFS=, && echo "${peers[*]}")"
	done
	for name in "${machines[@]}"; do echo "export CHAIN_PEERS=${peers[-2]},${peers[-1]}" >>"$dir/$name/env"; done
	for name in rpc rpc2; do await_blocks "$(address "$name")"; done
}

# start_stock MACHINE DAEMON FOLDER ADDRESS PEERS
# Before IAVL 1.2.7, a gRPC query during a commit can put a deleted key back into the cache of its index, where blocks then find it.
start_stock() {
	sed -i -e 's/^timeout_commit = .*/timeout_commit = "300ms"/' -e 's/^allow_duplicate_ip = .*/allow_duplicate_ip = true/' \
		-e 's/^addr_book_strict = .*/addr_book_strict = false/' "$dir/$1/$3/config/config.toml"
	spawn "$1" "$2" start --p2p.laddr "tcp://$4:26656" --rpc.laddr "tcp://$4:26657" --grpc.address "$4:9090" \
		--rpc.pprof_laddr "" --p2p.persistent_peers "$5" --minimum-gas-prices 0stake --iavl-disable-fastnode
}

start_provider() {
	local name peers=()
	found providerd .interchain-security-p meridian-1 umer '.app_state.provider.params.blocks_per_epoch = "5"' "$1" "${news[@]}"
	for name in "${news[@]}"; do peers+=("$(on "$name" providerd comet show-node-id)@$(provider_address "$name"):26656"); done
	for name in "${news[@]}"; do
		start_stock "$name" providerd .interchain-security-p "$(provider_address "$name")" "$(IFS=, && echo "${peers[*]}")"
	done
}

start_link() {
	found linkd .simapp sorrel-1 usor '.app_state.gov.params += {voting_period: "30s", expedited_voting_period: "10s"}' "$1" link
	start_stock link linkd .simapp "$(address link)" ""
}

await_blocks() {
	for _ in $(seq 120); do
		if curl -sf "http://$1:26657/status" | jq -e '.result.sync_info | (.latest_block_height | tonumber) > 1 and (.catching_up | not)'; then return; fi
		sleep 0.5
	done
	fail "the node at $1 makes no blocks"
}

# hermes_chain ID ADDRESS DENOM [PREFIX]
hermes_chain() {
	cat <<-END
		[[chains]]
		id = "$1"
		type = "CosmosSdk"
		rpc_addr = "http://$2:26657"
		grpc_addr = "http://$2:9090"
		event_source = { mode = "push", url = "ws://$2:26657/websocket", batch_delay = "200ms" }
		account_prefix = "${4:-cosmos}"
		key_name = "relayer"
		store_prefix = "ibc"
		gas_price = { price = 0.001, denom = "$3" }
		gas_multiplier = 1.5
		max_gas = 40_000_000
		max_block_time = "5s"
	END
}

# created MACHINE PREFIX ARGUMENTS... runs `hermes create`, and prints the first id with that prefix in its result.
created() {
	local said
	if said=$(on "$1" hermes create "${@:3}") && [[ ${said##*SUCCESS} =~ $2-[0-9]+ ]]; then
		echo "${BASH_REMATCH[0]}"
	else
		echo "$said" >&2
		return 1
	fi
}

# start_relayer MACHINE ID ADDRESS DENOM opens a transfer channel from the chain to another, and relays it.
start_relayer() {
	mkdir "$dir/$1/.hermes"
	{
		# Hermes 1.11 looks for misbehaviour in events that ibc-go v10 leaves out.
		cat <<-END
			[mode]
			clients = { enabled = true, refresh = true, misbehaviour = false }
			connections = { enabled = false }
			channels = { enabled = false }
			packets = { enabled = true }
		END
		hermes_chain larkspur-1 "$(address rpc)" ulark
		hermes_chain "${@:2}"
	} >"$dir/$1/.hermes/config.toml"
	for chain in larkspur-1 "$2"; do on "$1" hermes keys add --chain "$chain" --key-file relayer.json; done
	await_blocks "$3"
	# A provider punishes only those forgeries that its client would take, and Hermes's default is 2/3.
	local ours theirs connection level=2/3 period=14days
	[ "$kind" != expiring ] || period=120s # so that its recovery can be practised
	[ "$2" != meridian-1 ] || level=1/3
	ours=$(created "$1" 07-tendermint client --host-chain larkspur-1 --reference-chain "$2")
	theirs=$(created "$1" 07-tendermint client --host-chain "$2" --reference-chain larkspur-1 --trust-threshold $level --trusting-period $period)
	connection=$(created "$1" connection connection --a-chain larkspur-1 --a-client "$ours" --b-client "$theirs")
	on "$1" hermes create channel --a-chain larkspur-1 --a-connection "$connection" --a-port transfer --b-port transfer
	start_hermes "$1"
}

# start_hermes MACHINE returns once Hermes has subscribed. It gives up for good on a chain whose node is down before then.
start_hermes() {
	spawn "$1" hermes start
	until grep -qs 'Hermes has started' "$dir/$1/hermes.log"; do
		kill -0 "$(<"$dir/$1/hermes.pid")" || fail "Hermes has ended: see $dir/$1/hermes.log"
		sleep 0.2
	done
}

# together runs each of its arguments, all at once.
together() {
	local line job jobs=() status=0
	for line; do
		eval "$line" </dev/null &
		jobs+=($!)
	done
	for job in "${jobs[@]}"; do wait "$job" || status=$?; done
	return $status
}

# install_tools gives each program the name by which the guides know it.
install_tools() {
	local tool tools=(bin/{changeover,larkspurd,linkd,interchain-security-pd} .tools/hermes) targets="build hermes"
	[ "$kind" != alone ] || tools=(bin/{changeover,pricefeed}) targets="build pricefeed"
	[ "$kind" != stock ] || tools=(bin/{changeover,larkspurd-stock}) targets=build
	for tool in jq curl; do command -v $tool >/dev/null || fail "$tool is missing: install it"; done
	for tool in "${tools[@]}"; do [ -x "$root/$tool" ] || fail "$tool is missing: run make $targets"; done
	mkdir -p "$dir/bin"
	ln -s "$root/bin/changeover" "$dir/bin/"
	if [ "$kind" = alone ]; then
		cp "$root/bin/pricefeed" "$dir/bin/larkspurd" # the SDK names its variables after the file, and would follow a link
	elif [ "$kind" = stock ]; then
		cp "${PRACTICE_STOCK:-$root/bin/larkspurd-stock}" "$dir/bin/larkspurd"
	else
		ln -s "$root"/bin/{larkspurd,linkd} "$root/.tools/hermes" "$dir/bin/"
		ln -s "$root/bin/interchain-security-pd" "$dir/bin/providerd"
		# linkd reads no client.toml.
		printf '#!/bin/sh\nexec linkd "$@" --node "$LINK_RPC" --chain-id sorrel-1 --keyring-backend test\n' >"$dir/bin/counterpartyd"
		chmod +x "$dir/bin/counterpartyd"
	fi
}

start_chains() {
	local name holders incoming="" chains relayers=()
	# Every chain here spells an address in the same way, so one key serves on all.
	holders="$(new_key relayer1 larkspurd relayer) $(new_key relayer2 larkspurd relayer) $(new_key courier larkspurd courier)"
	jq -r .mnemonic "$dir/courier/courier.json" >"$dir/courier/courier.key"
	if [ "$kind" != provider ]; then
		for name in new{1..5}; do incoming+=" $(new_key "$name" larkspurd operator)"; done
	fi
	if [ "$kind" = follow ]; then
		for name in "${news[@]}"; do echo "export PAYEE=$(jq -r .address "$dir/$name/operator.json")" >>"$dir/$name/env"; done
		echo 'export TERMS="--power-cap 1/2 --delay 5s --step 1s --daily-turnover 1/3"' >>"$dir/team/env"
	fi
	chains=("start_chain '$holders $incoming $(new_key team larkspurd proposer)'")
	if has_link; then
		chains+=("start_link '$holders'")
		relayers+=("start_relayer relayer2 sorrel-1 $(address link) usor")
	fi
	if has_provider; then
		chains+=("start_provider '$holders $(new_key team providerd owner)'")
		relayers+=("start_relayer relayer1 meridian-1 $(provider_address new1) umer")
	fi
	together "${chains[@]}"
	together "${relayers[@]}"
}

up() {
	local name
	[[ $kind =~ ^(provider|follow|linked|expiring|alone|stock|consumer|democracy|authority)$ ]] || usage
	[ ! -e "$dir" ] || fail "$dir exists: run $0 down $dir, and remove it"
	! curl -s "http://$(address rpc):26657" >/dev/null || fail "a network is up at $net.x: take it down, or set PRACTICE_NET=127.0.78"
	# shellcheck source=incumbents.sh
	if [[ $kind =~ consumer|democracy|authority ]]; then source "$root/examples/practice/incumbents.sh"; fi
	install_tools
	mkdir "$dir/public"

	echo "Starting the network, which takes up to a minute."
	exec 3>&1 >"$dir/up.log" 2>&1
	trap 'down; { grep -i -m 5 error "$dir/up.log" || true; echo "That failed: see the logs in $dir"; } >&3' EXIT
	for name in "${machines[@]}"; do make_machine "$name"; done
	start_chains
	trap - EXIT
	echo "It is up. To be one of its machines, in a new terminal: source $dir/team/env" >&3
}

down() {
	local name file pid stopping=()
	[ $# -gt 0 ] || set -- "${machines[@]}"
	for name; do
		[ -d "$dir/$name" ] || fail "$dir has no machine $name: name the folder given to up, and any of ${machines[*]}"
		for file in "$dir/$name"/*.pid; do
			[ -e "$file" ] || continue
			pid=$(<"$file")
			# After a reboot the id may be another program's.
			if [ "/proc/$pid/cwd" -ef "$dir/$name" ] && kill "$pid"; then stopping+=("$pid"); fi
			rm "$file"
		done
	done
	for pid in "${stopping[@]}"; do
		while [ -e "/proc/$pid/cwd" ]; do sleep 0.1; done
	done
}

case $1 in
up) kind=${3:-} up ;;
down) down "${@:3}" ;;
*) usage ;;
esac
