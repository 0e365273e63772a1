version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
  settings:
    staticcheck:
      # On top of the usual checks, ST1000: every package says what it is for.
      checks: [all, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -QF*]
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      # These fail only on a closed connection, which the next read or write reports.
      - { linters: [errcheck], text: 'Set(Read|Write)?Deadline' }
      - { linters: [errcheck], text: '\.Write`', path: _test\.go }

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
