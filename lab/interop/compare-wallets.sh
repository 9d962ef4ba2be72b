#!/usr/bin/env bash
# Runs wallets.js on one scenario with fast nodes, standard nodes, and stock CometBFT's answers.
#
#   lab/interop/compare-wallets.sh SCENARIO.toml OUT [fast] [standard] [stock]
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
scenario=$1 out=$2
shift 2
[ $# -gt 0 ] || set -- fast standard stock
mkdir -p "$out"

for kind; do
  flags=(--set "chain.node=$kind")
  if [ "$kind" = stock ]; then
    mkdir -p "$out/daemons"
    daemons=$(cd "$out/daemons" && pwd)
    go build -C "$root/lab" -o "$daemons/larkspurd" ./cmd/larkspurd-stockrpc
    ln -sf larkspurd "$daemons/larkspurd-rogue"
    ln -sf "$root/bin/interchain-security-pd" "$root/bin/linkd" "$daemons"
    flags=(--set chain.node=standard --set chain.mempool=cometbft --binaries "$daemons")
  fi
  echo "$kind:"
  node "$root/lab/interop/wallets.js" "$scenario" "$out/$kind" --set load.fixed=0.1 "${flags[@]}" | tee "$out/$kind.json"
done
