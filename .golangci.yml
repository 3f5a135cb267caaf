version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - thelper
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      # Tests may import any layer.
      rules:
        # The simulator can replay only code whose every input is an argument. forbidigo excludes the clock, the global
        # random source and the standard streams from these imports, and TestNoConcurrency excludes goroutines.
        deterministic:
          list-mode: strict
          files:
            - "${base-path}/internal/core/**"
            - "${base-path}/internal/base/{codec,compress,hashtable,histogram,pool,prefetch}/**"
            - "${base-path}/kv/**"
            - "!$test"
          allow:
            - bytes$
            - cmp$
            - container/heap$
            - crypto/sha256$
            - encoding/base64$
            - encoding/binary$
            - errors$
            - fmt$
            - io$
            - iter$
            - log$
            - log/slog$
            - maps$
            - math$
            - math/bits$
            - math/rand/v2$
            - slices$
            - sort$
            - strconv$
            - strings$
            - time$
            - unicode
            - unsafe$
            - github.com/cespare/xxhash/v2$
            - github.com/klauspost/compress/huff0$
            - github.com/klauspost/compress/s2$
            - go.etcd.io/raft/v3
            - github.com/puckett-rail/puckett/internal/base/codec$
            - github.com/puckett-rail/puckett/internal/base/compress$
            - github.com/puckett-rail/puckett/internal/base/hashtable$
            - github.com/puckett-rail/puckett/internal/base/histogram$
            - github.com/puckett-rail/puckett/internal/base/mutation$
            - github.com/puckett-rail/puckett/internal/base/pool$
            - github.com/puckett-rail/puckett/internal/base/prefetch$
            - github.com/puckett-rail/puckett/internal/core/
            - github.com/puckett-rail/puckett/kv$
        base:
          list-mode: lax
          files: ["${base-path}/internal/base/**", "${base-path}/kv/**", "!$test"]
          allow: [github.com/puckett-rail/puckett/internal/base/]
          deny: &other-layers
            - pkg: github.com/puckett-rail/puckett/
              desc: "a layer imports only those below it: base and kv, core, disk and net, client and rail, node, ops, tester"
        disk:
          list-mode: lax
          files: ["${base-path}/internal/disk/**", "!$test"]
          deny: *other-layers
          allow:
            - github.com/puckett-rail/puckett/kv$
            - github.com/puckett-rail/puckett/internal/base/
            - github.com/puckett-rail/puckett/internal/core/
            - github.com/puckett-rail/puckett/internal/disk/
        net:
          list-mode: lax
          files: ["${base-path}/internal/net/**", "!$test"]
          deny: *other-layers
          allow:
            - github.com/puckett-rail/puckett/kv$
            - github.com/puckett-rail/puckett/internal/base/
            - github.com/puckett-rail/puckett/internal/core/
            - github.com/puckett-rail/puckett/internal/net/
        client:
          list-mode: lax
          files: ["${base-path}/client/**", "${base-path}/rail/**", "!$test"]
          deny: *other-layers
          allow:
            - github.com/puckett-rail/puckett/kv$
            - github.com/puckett-rail/puckett/internal/base/
            - github.com/puckett-rail/puckett/internal/core/
            - github.com/puckett-rail/puckett/internal/net/
            - github.com/puckett-rail/puckett/client$
        node:
          files: ["${base-path}/internal/node/**", "!$test"]
          deny:
            - {pkg: github.com/puckett-rail/puckett/internal/ops/, desc: ops is above node}
            - {pkg: github.com/puckett-rail/puckett/internal/tester/, desc: tester is above node}
        ops:
          files: ["${base-path}/internal/ops/**", "!$test"]
          deny:
            - {pkg: github.com/puckett-rail/puckett/internal/tester/, desc: tester is above ops}
        blackbox:
          list-mode: lax
          files: ["${base-path}/internal/tester/blackbox/**"]
          deny:
            - {pkg: github.com/puckett-rail/puckett/, desc: the black-box check shares no logic with the store or the other checker}
          allow:
            - github.com/puckett-rail/puckett/api/
            - github.com/puckett-rail/puckett/internal/base/retry$
            - github.com/puckett-rail/puckett/internal/ops/cluster$ # For ReservePorts.
            - github.com/puckett-rail/puckett/internal/tester/blackbox/
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - (*os.Process).Release
    exhaustive:
      # A switch over an enumeration often handles a subset on purpose. Mark the others with
      # "//exhaustive:enforce".
      explicit-exhaustive: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker|Local|LoadLocation)$
          msg: deterministic code takes the time as an argument
        - pattern: ^rand\.(N|Int\w*|Uint\w*|\w*Float\d+|Perm|Shuffle)$
          msg: deterministic code uses a seeded rand.Rand
        - pattern: ^(print|println|fmt\.(Print|Scan)\w*|s?log\.(Print|Fatal|Panic|Output|Writer|Default|With$|Log$|LogAttrs|Debug|Info|Warn|Error)\w*)$
          msg: deterministic code writes only to the logger in its configuration
    funlen:
      lines: 80
      statements: 50
    gocognit:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: blank-imports
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
        - name: dot-imports
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: redefines-builtin-id
        - name: superfluous-else
        - name: unreachable-code
        - name: unused-parameter
        - name: var-naming
    thelper:
      test: {begin: false}
      benchmark: {begin: false}
      tb: {begin: false}
  exclusions:
    rules:
      # A deferred Close releases a file or connection that was only read, or has already failed.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)'
      # forbidigo applies to the files of the depguard rule "deterministic".
      - linters: [forbidigo]
        path-except: ^(internal/core|internal/base/(codec|compress|hashtable|histogram|pool|prefetch)|kv)/
      - linters: [forbidigo]
        path: _test\.go$

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/puckett-rail/puckett]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
