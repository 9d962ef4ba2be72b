# Nothing here needs root. Binaries go into bin/, and tools into .tools/. The slow tools are also kept in ~/.cache/changeover.

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT ?= .tools/golangci-lint

# The library, the operator's tool, the laboratory, its CosmWasm chain, and the chains that depend on the library.
MODULES := . operator lab lab/wasmchain examples/adopter examples/evm examples/incumbents
# $(call each,COMMAND) runs a command in every module, and fails at the end if any failed.
each = failed=; for module in $(MODULES); do (cd $$module && $(1)) || failed="$$failed $$module"; done; \
	[ -z "$$failed" ] || { echo "Failed in:$$failed"; exit 1; }

.PHONY: build bench bench-payments overload soak baseline demo test costs unit race adopter adoption wasmd wasmd-test e2e faults power links review planted browser alerts interop pricefeed guides hermes verifiers spec lint types tidy proto release clean
.PHONY: follow evm-test wasm-client-test build-operator build-lab build-wasm chromium curl jq

# Go decides for itself which of our own binaries are stale.
build: bin/interchain-security-pd build-operator build-lab build-wasm

build-operator:
	go build -C operator -o ../bin/ ./cmd/changeover

build-lab:
	go build -C lab -o ../bin/ ./cmd/changeover-lab ./cmd/larkspurd ./cmd/larkspurd-rogue ./cmd/larkspurd-stock ./cmd/linkd
	go build -C lab -o ../bin/changeover-review ./review

build-wasm:
	go build -C lab/wasmchain -o ../../bin/ ./cmd/larkspurd-wasm
	install -C -m 644 "$$(go list -C lab/wasmchain -m -f '{{.Dir}}' github.com/CosmWasm/wasmvm/v3)/internal/api/libwasmvm.$$(uname -m).so" bin/

ICS := github.com/cosmos/interchain-security/v7
# The hub is ICS's provider, unmodified and on its own pins.
bin/interchain-security-pd: lab/provider/go.mod lab/provider/go.sum
	go build -C lab/provider -o ../../bin/ $(ICS)/cmd/interchain-security-pd
	@touch $@

# The benchmarks that run real nodes. lab/bench/README.md lists them.
bench: build
	go build -C lab -o ../bin/bench-state ./bench/state
	go build -C lab -tags icsconsumer -o ../bin/bench-baseline ./bench/baseline
	go build -C lab -tags icsconsumer -o ../bin/ ./bench/baseline/sovereignd ./bench/baseline/consumerd

# The table in docs/figures.md: this version, the first working one and stock ICS, three times each.
baseline: bench
	lab/bench/baseline/compare.sh out/baseline

# Twice and ten times the capacity, on both kinds of node. It needs 14 cores. FLAGS are for each rehearsal.
overload: build
	for node in fast standard; do for times in 2 10; do rm -rf out/overload/$$node-$$times; \
		bin/changeover rehearse lab/scenarios/overload.toml --out out/overload/$$node-$$times --set chain.node=$$node --set load.overload.times=$$times $(FLAGS) || failed=1; \
	done; done; test -z "$$failed"

# An hour under load, with memory over time in its report.
soak: build
	bin/changeover rehearse lab/scenarios/soak.toml --out out/soak $(FLAGS)

# What a payment costs this version, f060093 and a stock node of the newest SDK.
bench-payments: sdk55
	go build -C lab -o ../bin/ ./cmd/larkspurd
	go build -C lab -o ../bin/bench-payments ./bench/payments
	lab/bench/payments/compare.sh out/payments $(FLAGS)

demo: build
	rm -rf out/demo
	bin/changeover rehearse lab/scenarios/demo.toml --out out/demo

# lab/ci runs suites from one pool of cores, and comes back here for what they need. PKG and RUN are regular expressions,
# for the folders and the top-level tests to run.
SUITES ?= unit e2e
CI = go build -C lab -o ../bin/ci ./ci && exec bin/ci -pkg '$(value PKG)' -run '$(value RUN)'

test:
	@$(CI) $(SUITES)

# race:     the unit tests of the small packages, under the race detector.
# adoption: a chain outside the tree depends on the library by the commands in docs/adopting.md.
# browser:  the live page and the report, in Chromium. With SCREENSHOTS=DIR it leaves pictures there.
# interop:  clients that nobody here wrote, each across a handoff. Needs Node.js 20.19 or later.
# guides:   changeovers to each source on the practice networks, by the commands in docs/guides.
unit e2e race adoption browser interop guides:
	@$(CI) $@

# Renews the table by which tests are scheduled, from the last run.
costs:
	cp out/ci/costs.tsv lab/ci/costs.tsv

# A network wants about four cores.
NETWORKS ?= $(shell n=$$(($$(getconf _NPROCESSORS_ONLN) / 4)); echo $$((n < 1 ? 1 : n > 4 ? 4 : n)))
E2E := go test -C lab -count=1 -parallel $(NETWORKS) -timeout 60m

# Another chain's daemon, before and after it adopts the module.
adopter:
	go build -C examples/adopter -o ../../bin/adopter/ ./before ./after

# Chains that do not start on staking: ICS's two consumers, as they were released and once they have adopted the module, and proof of authority.
.PHONY: incumbents incumbents-test
incumbents: examples/incumbents/ics
	go build -C lab/provider -o ../../bin/incumbents/ $(ICS)/cmd/interchain-security-cd $(ICS)/cmd/interchain-security-cdd
	go build -C examples/incumbents -o ../../bin/incumbents/ ./consumer ./democracy ./authority

examples/incumbents/ics: examples/incumbents/get-ics.sh examples/incumbents/go.mod
	$<

# Each of those changes hands under load, by the commands in its guide.
incumbents-test: build incumbents hermes curl jq
	$(E2E) -tags e2e,slow -run Incumbent ./e2e

# CosmWasm's own daemon, as it was released and with the patch in examples/wasmd. WASMD=0.70 chooses the one on SDK 0.54.
WASMD ?= 0.61
wasmd:
	examples/wasmd/build.sh bin/wasmd $(WASMD)

# That chain adopts the module, changes hands, and is rehearsed. Then a node that is far behind catches up on contracts.
wasmd-test: build wasmd
	$(E2E) -tags slow -skip SDK50 ./e2e/wasmd
	go test -count=1 -tags slow -run FarBehind ./node

# The example chain on a later SDK. "changeover rehearse --daemon bin/sdk55/larkspurd" runs it.
.PHONY: sdk54 sdk55 sdk54-test sdk55-test
sdk54 sdk55: sdk%:
	families/run $* go build -o $(CURDIR)/bin/$@/ ./lab/...

# All the library's tests on that SDK, an upgrade to it, and rehearsals.
sdk54-test sdk55-test: %-test:
	@$(CI) $*

# wasmd 0.54, on SDK 0.50, before and after it adopts the module, and wasmd 0.60, on SDK 0.53. All keep their own start.
.PHONY: sdk50 wasmd54 wasmd60 sdk50-test
sdk50: wasmd54 wasmd60
wasmd54:
	examples/wasmd/build.sh bin/sdk50 0.54
wasmd60:
	examples/wasmd/build.sh bin/sdk50/next 0.60

# CI's tests of those, and rehearsals under more load.
sdk50-test:
	$(MAKE) test SUITES="sdk50 interop" RUN='SDK50|stock.test.js'
	$(E2E) -tags e2e,slow -run WasmdOnSDK50 ./e2e

# An unmodified Ethereum client across a handoff, on SDK 0.53 and 0.54, and how it fails without the library's shims.
evm-test: build-operator examples/evm/client/node_modules
	go test -C examples/evm -count=1 -tags slow -parallel $(NETWORKS) .
	examples/evm/sdk54/run go test -count=1 -tags slow -parallel $(NETWORKS) .

# Whole sets lose power amid their writes, with fresh seeds. Each takes about two and a half minutes of a core.
SEEDS ?= 50
power:
	go test -count=1 -tags slow -parallel $(NETWORKS) -timeout 3h -run 'FreshSeeds|AStartingNode' ./node -args -seeds $(SEEDS)

# Rehearsals that between them use every kind of fault.
faults: build
	$(E2E) -tags e2e,slow -run "Fault|ThereAndBack" ./e2e
	go test -count=1 -tags slow -run WarrantBack ./node/internal/signer

# A chain follows another that churns, halts, forks and changes hands, and validators opt in by their own commands.
follow: build
	$(E2E) -tags e2e,slow -run AFollowedChain ./e2e

# Links whose relayers sleep, fail or race: couriers rescue their packets, and a great backlog is cleared in time.
links: build hermes
	$(E2E) -tags e2e,slow -run Relayer ./e2e
	$(E2E) -tags e2e,slow -run QuickChainByItself ./rehearsal/relayer
	go test -C operator -count=1 -timeout 30m -parallel 8 -tags slow -run PoorEndpoints ./courier

# An outside client checks the promises beside each scenario, with each kind of node. See lab/review/README.md.
SCENARIOS ?= $(wildcard lab/review/scenarios/*.toml)
KINDS ?= fast standard mixed
review: build
	rm -rf out/review
	@failed=; for scenario in $(SCENARIOS); do for kind in $(KINDS); do \
		run=$$(basename $$scenario .toml)-$$kind; \
		lab/review/run.sh out/review/$$run $$kind $$scenario || failed="$$failed $$run"; \
	done; done; [ -z "$$failed" ] || { echo "Failed:$$failed"; exit 1; }

# Plants bugs in the product, and requires a rehearsal to catch each.
planted: build
	$(E2E) -tags e2e,slow -run Planted ./e2e

chromium:
	.ci/need.sh chromium chromium chromium-browser google-chrome

curl jq:
	.ci/need.sh $@ $@

# Shows that each alert rule fires when it should, and not otherwise, and that the dashboard's queries are sound.
alerts: jq
	.ci/need.sh prometheus promtool
	promtool test rules operator/monitoring/*_test.yml
	jq '{groups: [{name: "dashboard", rules: [.panels[] | {record: "panel\(.id)", expr: (.targets[]?.expr | sub("[$$]__rate_interval"; "1m"))}]}]}' \
		operator/monitoring/dashboard.json | promtool check rules --lint=none /dev/stdin | grep 'SUCCESS: [1-9]'

%/node_modules: %/package-lock.json
	.ci/need.sh nodejs node
	.ci/need.sh npm npm
	cd $* && npm ci
	@touch $@

# A chain with no IBC, built with depinject.
pricefeed:
	go build -o bin/ ./examples/pricefeed

hermes: .tools/hermes

.tools/hermes:
	.ci/cached.sh $@ "$(HERMES_VERSION) $$(sha256sum <lab/interop/install-hermes.sh)" sh -ec '\
		.ci/need.sh cargo cargo; .ci/need.sh g++ c++; .ci/need.sh python3-pip pip3; \
		lab/interop/install-hermes.sh .tools'

# A courier and the export take a real 08-wasm client across. The script says which Rust it needs.
wasm-client-test: .tools/tendermint-client.wasm
	go test -C lab/interop/wasmclient ./...

.tools/tendermint-client.wasm: lab/interop/wasmclient/build-contract.sh
	.ci/need.sh binaryen wasm-opt
	$< $@

# The light clients of tendermint-rs and ibc-rs.
verifiers: .tools/verifiers

.tools/verifiers: $(sort $(wildcard lab/interop/verifiers/Cargo.* lab/interop/verifiers/src/*))
	.ci/cached.sh $@ "$$(sha256sum $^)" sh -ec '\
		.ci/need.sh cargo cargo; \
		cargo build --locked --manifest-path lab/interop/verifiers/Cargo.toml --target-dir .tools/cargo; \
		cp .tools/cargo/debug/verifiers $@'

# Checks the protocol's model over every run, and that each property fails without its rules. Needs a C compiler.
spec: .tools/spin
	handoff/spec/check.sh .tools/spin

.tools/spin:
	.ci/cached.sh $@ "$$(sha256sum <handoff/spec/get-spin.sh)" handoff/spec/get-spin.sh $@

lint: $(GOLANGCI_LINT) $(addsuffix /ics,$(filter examples/incumbents,$(MODULES)))
	@$(call each,go mod tidy -diff && $(abspath $(GOLANGCI_LINT)) run ./...)

# Type-checks the JavaScript: the clients in lab/interop and examples/evm, and the dashboard's page.
types: lab/interop/node_modules examples/evm/client/node_modules
	lab/interop/node_modules/.bin/tsc -p examples/evm/client
	lab/interop/node_modules/.bin/tsc -p lab/interop
	lab/interop/node_modules/.bin/tsc -p operator/dashboard/web

tidy: examples/incumbents/ics
	@$(call each,go mod tidy)
	families/tidy
	examples/evm/sdk54/run go mod tidy

.tools/golangci-lint:
	.ci/cached.sh $@ "$(GOLANGCI_LINT_VERSION) $$(go env GOVERSION)" \
		env GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

proto:
	proto/generate.sh

.PHONY: install install-lab uninstall library release-test
PREFIX ?= $(HOME)/.local
DESTINATION = "$(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(PREFIX))"
install uninstall:
	release/$@ $(DESTINATION)

# The tool, and the seven programs that "changeover rehearse" needs.
install-lab:
	release/install $(DESTINATION) lab

# The library for each SDK, as a folder that "go get" can take it from.
library:
	release/library dist/goproxy

# That, an archive for this kind of machine that rehearses by itself, and the tool alone for each of PLATFORMS.
PLATFORMS ?= linux/amd64 linux/arm64
release:
	rm -rf dist
	release/build dist $(PLATFORMS)

# Runs the demo from the archive and from an install of HEAD, and builds a chain against each library. PARTS names fewer.
# Then networks of earlier releases, with those releases' own settings, change to this version.
release-test: release
	release/test dist $(PARTS)
	go test -count=1 -tags slow -run AReleasesOwnSettings ./node

clean:
	rm -rf bin dist out
