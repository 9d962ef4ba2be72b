version: "2"

run:
  build-tags: [e2e]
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

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [changeover]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
