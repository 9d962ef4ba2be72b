# shellcheck shell=bash disable=SC2154
# The practice networks whose chain does not start on staking. practice.sh reads this, and these take the place of its own install_tools and start_chains.

nodes=("${olds[@]}" rpc rpc2)

# The SDK names its variables after a program's file, and would follow a symbolic link.
install_as() { ln "$1" "$2" 2>/dev/null || cp "$1" "$2"; }

install_tools() {
	local tool release=bin/incumbents/$kind first
	local -A before=([consumer]=bin/incumbents/interchain-security-cd [democracy]=bin/incumbents/interchain-security-cdd)
	first=${before[$kind]:-$release}
	for tool in jq curl; do command -v $tool >/dev/null || fail "$tool is missing: install it"; done
	for tool in bin/{changeover,linkd,interchain-security-pd} .tools/hermes "$first" "$release"; do
		[ -x "$root/$tool" ] || fail "$tool is missing: run make build hermes incumbents"
	done
	mkdir -p "$dir"/{bin,release}
	ln -s "$root"/bin/{changeover,linkd} "$root/.tools/hermes" "$dir/bin/"
	ln -s "$root/bin/interchain-security-pd" "$dir/bin/providerd"
	install_as "$root/$first" "$dir/bin/larkspurd"
	install_as "$root/$release" "$dir/release/larkspurd"
}

# tell_all LINE adds to every machine's variables.
tell_all() { for name in "${machines[@]}"; do echo "export $1" >>"$dir/$name/env"; done; }

# edit FILE JQ_ARGUMENT...
edit() { jq "${@:2}" "$1" >"$1.new" && mv "$1.new" "$1"; }

# patiently COMMAND... runs it until it succeeds.
patiently() {
	for _ in $(seq 180); do
		if "$@"; then return; fi
		sleep 1
	done
	fail "this never succeeded: $*"
}

# send MACHINE DAEMON ARGUMENT... waits until a transaction has succeeded. ICS's daemons have no wait-tx.
send() {
	local hash node
	hash=$(on "$1" "$2" tx "${@:3}" --gas 900000 --yes --output json | jq -er 'if .code == 0 then .txhash else error(.raw_log) end')
	if [ "$2" = providerd ]; then node=$(provider_address new1); else node=$(address rpc); fi
	patiently curl -sf "http://$node:26657/tx?hash=0x$hash" | jq -e '.result.tx_result | .log, .code == 0'
}

start_chains() {
	local name genesis=$dir/old1/.larkspur/config/genesis.json peers=() holders
	# ICS's daemons have other names for their homes.
	for name in "${machines[@]}"; do
		mkdir "$dir/$name/.larkspur"
		ln -s .larkspur "$dir/$name/.interchain-security-c"
		ln -s .larkspur "$dir/$name/.interchain-security-cd"
	done
	holders=$(new_key team larkspurd proposer)
	tell_all "LARKSPURD_AUTHORITY=$holders LARKSPURD_STATE_SYNC_SNAPSHOT_INTERVAL=10 LARKSPURD_CONSENSUS_TIMEOUT_COMMIT=1s"
	for name in "${olds[@]}" new{1..4}; do holders+=" $(new_key "$name" larkspurd operator)"; done
	holders+=" $(new_key relayer1 larkspurd relayer) $(new_key relayer2 larkspurd relayer)"
	for name in "${nodes[@]}"; do
		peers+=("$(on "$name" larkspurd init "$name" --chain-id larkspur-1 2>&1 | jq -r .node_id)@$(address "$name"):26656")
	done
	# Hermes asks this node by gRPC, which with IAVL's index can make it differ from the others: see start_stock.
	echo "export LARKSPURD_API_ENABLE=true LARKSPURD_IAVL_DISABLE_FASTNODE=true" >>"$dir/rpc/env"
	tell_all "CHAIN_PEERS=${peers[-2]},${peers[-1]}"
	for name in "${nodes[@]}"; do
		sed -i -e "s/^persistent_peers = .*/persistent_peers = \"$(IFS=, && echo "${peers[*]}")\"/" -e 's/^pprof_laddr = .*/pprof_laddr = ""/' \
			"$dir/$name/.larkspur/config/config.toml"
	done
	sed -i 's/"stake"/"ulark"/' "$genesis"
	edit "$genesis" --arg holders "$holders" '($holders / " ") as $all
		| .app_state.auth.accounts = [$all | to_entries[] | {"@type": "/cosmos.auth.v1beta1.BaseAccount", address: .value, account_number: "\(.key)"}]
		| .app_state.bank.balances = [{address: $all[], coins: [{denom: "ulark", amount: "1000000000000"}]}]'

	if [ "$kind" = authority ]; then
		tell_all LINKS=
		edit "$genesis" --slurpfile keys <(cat "$dir"/old?/.larkspur/config/priv_validator_key.json) \
			'.app_state.poa = [$keys | to_entries[] | {key: .value.pub_key.value, power: 10, name: "old\(.key + 1)"}]'
	else
		launch_consumer "$genesis"
	fi
	for name in "${nodes[@]:1}"; do cp "$genesis" "$dir/$name/.larkspur/config/"; done
	for name in "${nodes[@]}"; do spawn "$name" larkspurd start; done
	for name in rpc rpc2; do await_blocks "$(address "$name")"; done
	[ "$kind" = authority ] || connect_consumer
}

# launch_consumer GENESIS starts a provider whose validators are the old ones. The first has nearly all its stake, so one node of it will do.
launch_consumer() {
	local name
	for name in "${olds[@]}" team; do
		mkdir -p "$dir/$name/.interchain-security-p/config"
		printf 'chain-id = "meridian-1"\nkeyring-backend = "test"\nnode = "tcp://%s:26657"\nbroadcast-mode = "sync"\n' "$(provider_address new1)" \
			>"$dir/$name/.interchain-security-p/config/client.toml"
	done
	found providerd .interchain-security-p meridian-1 umer \
		'.app_state.provider.params.blocks_per_epoch = "5" | .app_state.slashing.params.signed_blocks_window = "1000000"' \
		"$(new_key relayer1 providerd far) $(new_key old2 providerd operator) $(new_key old3 providerd operator)" old1
	sed -i 's/^timeout_propose = .*/timeout_propose = "1s"/' "$dir/old1/.interchain-security-p/config/config.toml"
	# It runs on a machine of its own, so that it can outlive the old validators.
	cp -r "$dir/old1/.interchain-security-p" "$dir/provider/"
	start_stock provider providerd .interchain-security-p "$(provider_address new1)" ""
	await_blocks "$(provider_address new1)"

	jq -n '{chain_id: "larkspur-1", metadata: {name: "Larkspur", description: "A consumer", metadata: "None"},
		power_shaping_parameters: {validators_power_cap: 34}, allowlisted_reward_denoms: {denoms: []}}' >"$dir/old1/consumer.json"
	send old1 providerd provider create-consumer consumer.json --from operator
	together 'opt_in old1' 'join_provider old2' 'join_provider old3'
	jq -n '{consumer_id: "0", initialization_parameters: {initial_height: {revision_number: 1, revision_height: 1}, spawn_time: (now | todate),
		unbonding_period: 1728e12, ccv_timeout_period: 2419e12, transfer_timeout_period: 36e11, consumer_redistribution_fraction: "0.75",
		blocks_per_distribution_transmission: 10, historical_entries: 10000}}' >"$dir/old1/launch.json"
	send old1 providerd provider update-consumer launch.json --from operator
	patiently on old1 providerd query provider consumer-genesis 0
	on old1 providerd query provider consumer-genesis 0 --output json >"$dir/old1/ccv.json"
	edit "$1" --slurpfile ccv "$dir/old1/ccv.json" '.app_state.ccvconsumer = $ccv[0] | .app_state.ccvconsumer.params.reward_denoms = ["ulark"]
		| if .app_state.gov then .app_state.gov.params += {voting_period: "20s", expedited_voting_period: "10s"} else . end'
}

join_provider() {
	bond "$1" providerd 1000000000umer
	opt_in "$1"
}

opt_in() { send "$1" providerd provider opt-in 0 "$(on "$1" larkspurd comet show-validator)" --from operator; }

# bond MACHINE DAEMON AMOUNT
bond() {
	on "$1" "$2" init "$1"
	jq -n --argjson key "$(on "$1" "$2" comet show-validator)" --arg name "$1" --arg amount "$3" '{pubkey: $key, moniker: $name, amount: $amount,
		"commission-rate": "0.1", "commission-max-rate": "0.2", "commission-max-change-rate": "0.01", "min-self-delegation": "1"}' >"$dir/$1/validator.json"
	send "$1" "$2" staking create-validator validator.json --from operator
}

# configure_hermes MACHINE ID ADDRESS DENOM
configure_hermes() {
	mkdir "$dir/$1/.hermes"
	{
		cat <<-END
			[mode]
			clients = { enabled = true, refresh = true, misbehaviour = false }
			connections = { enabled = false }
			channels = { enabled = true }
			packets = { enabled = true, clear_interval = 100_000 }
			[rest]
			enabled = true
			host = "$(address "$1")"
			port = 3000
		END
		hermes_chain larkspur-1 "$(address rpc)" ulark consumer
		echo "ccv_consumer_chain = true"
		hermes_chain "${@:2}"
	} >"$dir/$1/.hermes/config.toml"
	on "$1" hermes keys add --chain larkspur-1 --mnemonic-file <(jq -r .mnemonic "$dir/$1/relayer.json")
	on "$1" hermes keys add --chain "$2" --mnemonic-file <(jq -r .mnemonic "$dir/$1/far.json")
}

# relay MACHINE runs Hermes as docs/reference/interop.md says. With a clear_interval in place of the loop it falls behind, and then gives up.
relay() {
	start_hermes "$1"
	spawn "$1" sh -c "while sleep 4; do curl -s -o /dev/null -X POST http://$(address "$1"):3000/clear_packets; done"
}

relay_provider() {
	configure_hermes relayer1 meridian-1 "$(provider_address new1)" umer
	on relayer1 hermes create connection --a-chain larkspur-1 --a-client 07-tendermint-0 --b-client 07-tendermint-0
	local connection
	connection=$(on team larkspurd query ibc connection path 07-tendermint-0 --output json | jq -er '.connection_paths[0]')
	on relayer1 hermes create channel --a-chain larkspur-1 --a-connection "$connection" --a-port consumer --b-port provider --order ordered --channel-version 1
	relay relayer1
	# A stock consumer takes no user's transaction until its first update has come.
	send old1 providerd staking delegate "$(on old2 providerd keys show operator --bech val --address)" 1000000000umer --from operator
	patiently on team larkspurd query ccvconsumer provider-info
	patiently on team sh -c 'providerd query ibc channel end transfer channel-1 | grep STATE_OPEN'
}

relay_link() {
	start_link "$(new_key relayer2 linkd far)"
	configure_hermes relayer2 sorrel-1 "$(address link)" usor
	await_blocks "$(address link)"
	on relayer2 hermes create channel --a-chain larkspur-1 --b-chain sorrel-1 --a-port transfer --b-port transfer --new-client-connection --yes
	relay relayer2
}

# The plain consumer has a counterparty besides its provider. The other has representatives, who are bonded, and sign nothing.
connect_consumer() {
	if [ "$kind" = consumer ]; then
		together relay_provider relay_link
	else
		tell_all "LINK_RPC=http://$(provider_address new1):26657 LINKS='--link http://$(provider_address new1):26657'"
		relay_provider
		together "bond new"{1..3}" larkspurd 100000000000ulark"
	fi
}
