version: "2"

run:
  build-tags: [e2e, slow]
  allow-parallel-runners: true

linters:
  default: standard
  enable: [bodyclose, copyloopvar, durationcheck, errorlint, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    misspell:
      ignore-rules: [cosmos]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      # The SDK's convention for a module's messages and state.
      - {linters: [revive], text: "avoid meaningless package names"}
      # These methods are the SDK's module interfaces, and documented there.
      - {linters: [revive], path: 'module\.go$', text: "exported method"}

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [example.org/changeover]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
