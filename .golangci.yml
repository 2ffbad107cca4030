version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        admission:
          files: ["**/internal/admission/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/cache, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/changelog, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/gateway, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/origin, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: a role imports no other role and no test code}
        cache:
          files: ["**/internal/cache/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/admission, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/changelog, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/gateway, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/origin, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: a role imports no other role and no test code}
        changelog:
          files: ["**/internal/changelog/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/admission, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/cache, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/gateway, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/origin, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: a role imports no other role and no test code}
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/admission, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/cache, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/changelog, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/origin, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: a role imports no other role and no test code}
        origin:
          files: ["**/internal/origin/**", "**/internal/connector/**", "!**/cdctest/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/admission, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/cache, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/changelog, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/gateway, desc: a role imports no other role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: a role imports no other role and no test code}
        cdc:
          files: ["**/internal/origin/cdc/**"]
          deny:
            - {pkg: example.com/lodestar/internal/connector, desc: the core knows no connector}
            - {pkg: example.com/lodestar/internal/config, desc: the core knows no connector's settings}
            - {pkg: github.com/jackc, desc: the core knows no database's driver}
        provision:
          files: ["**/internal/admin/provision/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/connector/postgres, desc: provision reaches a database only through cdc.Provisioner}
            - {pkg: github.com/jackc, desc: provision reaches a database only through cdc.Provisioner}
        shared:
          files: ["**/internal/clock/**", "**/internal/config/**", "**/internal/daemon/**", "**/internal/flow/**", "**/internal/format/**", "**/internal/frontend/**", "**/internal/keyspace/**", "**/internal/network/**", "**/internal/placement/**", "**/internal/router/**", "**/internal/security/**", "**/internal/status/**", "**/internal/task/**", "**/client/**", "!$test"]
          deny:
            - {pkg: example.com/lodestar/internal/admission, desc: shared code imports no role and no test code}
            - {pkg: example.com/lodestar/internal/cache, desc: shared code imports no role and no test code}
            - {pkg: example.com/lodestar/internal/changelog, desc: shared code imports no role and no test code}
            - {pkg: example.com/lodestar/internal/gateway, desc: shared code imports no role and no test code}
            - {pkg: example.com/lodestar/internal/origin, desc: shared code imports no role and no test code}
            - {pkg: example.com/lodestar/internal/verify, desc: shared code imports no role and no test code}
        admin:
          files: ["$all", "!$test", "!**/internal/admin/**", "!**/internal/verify/**", "!**/cmd/**", "!**/bench/**", "!**/test/**"]
          deny:
            - {pkg: example.com/lodestar/internal/admin, desc: the operator's commands import the roles and not the reverse}
        dataset:
          files: ["$all", "!$test", "!**/internal/origin/**", "!**/internal/verify/**", "!**/bench/**"]
          deny:
            - {pkg: example.com/lodestar/internal/origin/dataset, desc: only the origin and the checkers compute base values}
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      # Unchecked errors of Close, Flush, os.Remove and print calls.
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - example.com/lodestar

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
  build-tags: [kubernetes]
