version: "2"

run:
  build-tags: [e2e, slow, release]
  allow-parallel-runners: true

linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, durationcheck, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    # Imports run one way: lab -> operator and node; node -> store -> internal -> x -> handoff.
    # Go itself keeps the library from importing operator or lab, and operator from importing lab: they are not in go.mod.
    depguard:
      rules:
        # The rules are pure: no SDK, no I/O, and nothing else of ours.
        handoff:
          files: ["${config-path}/handoff/**", "!$test"]
          list-mode: strict
          allow: [bytes$, cmp$, errors$, example.org/changeover/handoff$, fmt$, maps$, math$, math/big$, slices$, strconv$, time$]
        # The module and the sender of heartbeats run on any fork. They use only these of ours, which are held to the same, and so never link the node, the store or internal/compat.
        module:
          files:
            - "${config-path}/x/**"
            - "${config-path}/internal/{module,commas,recent,textfile,wait}/**"
            - "!$test"
          list-mode: lax
          allow:
            - example.org/changeover/handoff
            - example.org/changeover/x
            - example.org/changeover/internal/module/
            - example.org/changeover/internal/commas$
            - example.org/changeover/internal/recent$
            - example.org/changeover/internal/textfile$
            - example.org/changeover/internal/wait$
          deny:
            - {pkg: example.org/changeover, desc: "the module uses only public interfaces, and nothing of the node's"}
            - {pkg: unsafe, desc: the module uses only public interfaces}
        # Larkspur is the exception: a whole chain, which the tests of every part run.
        internal:
          files: ["${config-path}/internal/**", "!${config-path}/internal/larkspur/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/node/, desc: imports run one way}
            - {pkg: example.org/changeover/node$, desc: imports run one way}
            - {pkg: example.org/changeover/store, desc: imports run one way}
        # The store is of use to any chain.
        store:
          files: ["${config-path}/store/**", "${config-path}/internal/fast/**", "!$test"]
          list-mode: lax
          allow: [example.org/changeover/internal/fast/, example.org/changeover/internal/branch, example.org/changeover/internal/chunkdir, example.org/changeover/internal/subspace, example.org/changeover/internal/priority, example.org/changeover/internal/durable, example.org/changeover/internal/compat/cosmos]
          deny:
            - {pkg: example.org/changeover, desc: the store knows nothing of changeovers}
        # A daemon that does not ask for the fast node must not link it.
        standard-node:
          files: ["${config-path}/node/**", "!${config-path}/node/fast/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/node/fast, desc: the fast node plugs in through node/internal/seam}
        # Nor must it link the chunked store or the swarm.
        not-chunked:
          files: ["${config-path}/node/**", "!${config-path}/node/{fast,chunkedstore,nodetest,internal/statesync/swarm}/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/internal/fast/, desc: use node/internal/storeseam}
            - {pkg: example.org/changeover/node/chunkedstore, desc: use node/internal/storeseam}
            - {pkg: example.org/changeover/node/internal/statesync/swarm$, desc: use swarmseam}
        # The root of node only wires its parts together.
        parts:
          files: ["${config-path}/node/internal/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/node$, desc: "a part is given what it needs, and knows nothing of the whole"}
        # The node's parts are in four layers, and none imports a higher one. Only the root and the edge import the edge.
        below-the-edge:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{api,cli,offline,metrics,seam}/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/node/internal/api, desc: it is at the edge}
            - {pkg: example.org/changeover/node/internal/cli, desc: it is at the edge}
            - {pkg: example.org/changeover/node/internal/offline, desc: it is at the edge}
            - {pkg: example.org/changeover/node/internal/metrics, desc: it is at the edge}
            - {pkg: example.org/changeover/node/internal/seam, desc: it is at the edge}
        # Routes are in api. The index imports rpc only to give up a call's turn while it waits.
        no-routes:
          files: ["${config-path}/node/internal/{archive,history,outcome}/**", "!$test"]
          deny: [{pkg: example.org/changeover/node/internal/rpc, desc: "a store gives answers, and api routes them"}]
        # A worker is imported by itself and the edge. The files of snapshot extensions are the stores' too.
        not-mempool:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{mempool,api,cli,offline,metrics,seam}/**", "!$test"]
          deny: [{pkg: example.org/changeover/node/internal/mempool, desc: the root joins workers together}]
        not-signer:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{signer,api,cli,offline,metrics,seam}/**", "!$test"]
          deny: [{pkg: example.org/changeover/node/internal/signer, desc: the root joins workers together}]
        not-transition:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{transition,api,cli,offline,metrics,seam}/**", "!$test"]
          deny: [{pkg: example.org/changeover/node/internal/transition, desc: the root joins workers together}]
        not-vouch:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{vouch,api,cli,offline,metrics,seam}/**", "!$test"]
          deny: [{pkg: example.org/changeover/node/internal/vouch, desc: the root joins workers together}]
        not-statesync:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{statesync,api,cli,offline,metrics,seam}/**", "!$test"]
          list-mode: lax
          allow: [example.org/changeover/node/internal/statesync/extension]
          deny: [{pkg: example.org/changeover/node/internal/statesync, desc: the root joins workers together}]
        # Whatever is not named as a store, a worker or the edge is the foundation.
        foundation:
          files: ["${config-path}/node/internal/**", "!${config-path}/node/internal/{txindex,outcome,history,archive,derived,migrate,application,appstore,mempool,signer,transition,vouch,statesync,api,cli,offline,metrics,seam}/**", "!$test"]
          deny:
            - {pkg: example.org/changeover/node/internal/txindex, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/history, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/archive, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/derived, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/migrate, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/application, desc: the foundation imports no store}
            - {pkg: example.org/changeover/node/internal/appstore, desc: the foundation imports no store}
        # One seam holds what a new release of CometBFT may move.
        seam:
          files: ["$all", "!$test", "!${config-path}/internal/compat/**", "!${config-path}/internal/module/decided/**", "!${config-path}/internal/module/reindex/**", "!${config-path}/lab/**", "!${config-path}/internal/ibcclient/ibcclienttest/**"]
          deny:
            - {pkg: github.com/cometbft/cometbft/consensus, desc: use internal/compat/comet}
            - {pkg: github.com/cometbft/cometbft/blocksync, desc: use internal/compat/comet}
            - {pkg: github.com/cometbft/cometbft/state$, desc: use internal/compat/comet}
            - {pkg: github.com/cometbft/cometbft/state/, desc: use internal/compat/comet}
            - {pkg: github.com/cometbft/cometbft/store, desc: use internal/compat/comet}
            - {pkg: github.com/cometbft/cometbft/node, desc: use internal/compat/comet}
        # The program that holds a courier's keys is no node, and injects no faults.
        operator:
          files: ["${config-path}/operator/**"]
          deny:
            - {pkg: example.org/changeover/node, desc: ask a node by its RPC}
        # What checks the product shares no code with it.
        checkers:
          files: ["${config-path}/lab/audit/**", "${config-path}/lab/review/**"]
          list-mode: lax
          allow: [example.org/changeover/lab/audit, example.org/changeover/lab/review, example.org/changeover/internal/testing/knownbug]
          deny:
            - {pkg: example.org/changeover, desc: a check must not share a mistake with what it checks}
        # Nothing that a user runs holds the test chain.
        test-only:
          files: ["$all", "!$test", "!${config-path}/lab/**", "!${config-path}/internal/larkspur/**"]
          deny:
            - {pkg: example.org/changeover/internal/larkspur, desc: only for tests and lab/}
            - {pkg: example.org/changeover/node/nodetest, desc: only for tests and lab/}
            - {pkg: example.org/changeover/internal/testing/knownbug, desc: only for tests}
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '^reflect\.(NewAt|Value\.FieldByName|Value\.FieldByNameFunc|Value\.UnsafeAddr|Value\.UnsafePointer)$', msg: only internal/compat reaches private fields}
        - {pattern: '^runtime\.(Callers|CallersFrames|FuncForPC)$', msg: a caller says what it is; nothing goes by names on the stack}
    misspell:
      ignore-rules: [cosmos]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path: '(^|/)(internal/compat|internal/serving|ibcclienttest)/|_test\.go$'}
      # Each group of aliases has one comment.
      - {linters: [revive], path: 'internal/compat/comet/', text: "comment on exported type"}
      # The SDK's convention for a module's messages and state.
      - {linters: [revive], text: "avoid meaningless package names"}
      # These methods are the SDK's module interfaces, and documented there.
      - {linters: [revive], path: '(module|consumergenesis)\.go$', text: "exported method"}

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [example.org/changeover]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
