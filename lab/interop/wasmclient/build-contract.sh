#!/usr/bin/env bash
# Builds ibc-rs's Tendermint contract for 08-wasm, unmodified, from its published crate into FILE.
# It needs cargo with the target wasm32-unknown-unknown, of Rust 1.79 to 1.86. Later ones emit instructions that wasmvm 2 refuses.
# It also needs binaryen's wasm-opt.
set -euo pipefail

file=${1:?usage: build-contract.sh FILE}
crate=ibc-client-tendermint-cw version=0.57.0

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

cargo info --quiet "$crate@$version" >/dev/null # which unpacks it
sources=("${CARGO_HOME:-$HOME/.cargo}"/registry/src/*/"$crate-$version")
cp -r "${sources[0]}" "$scratch/crate"
RUSTFLAGS='-C link-arg=-s' cargo build --locked --lib --release --target wasm32-unknown-unknown --manifest-path "$scratch/crate/Cargo.toml"
mkdir -p "$(dirname "$file")"
# With no pass, this only encodes it again, without the long forms of indirect calls that Rust writes from 1.82 on.
wasm-opt --all-features "$scratch/crate/target/wasm32-unknown-unknown/release/${crate//-/_}.wasm" -o "$file"
