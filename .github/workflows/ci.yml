name: CI

on:
  pull_request:
  push:
    branches: [main]

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  run:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
          cache-dependency-path: "**/go.sum"
      - uses: actions/setup-node@v4
        with:
          node-version: 22
      # Hermes and the other tools take longer to build than anything else.
      - uses: actions/cache@v4
        with:
          path: ~/.cache/changeover
          key: tools-${{ runner.os }}-${{ hashFiles('Makefile', 'lab/interop/install-hermes.sh', 'lab/interop/verifiers/**') }}
          restore-keys: tools-${{ runner.os }}-
      - run: .ci/run
