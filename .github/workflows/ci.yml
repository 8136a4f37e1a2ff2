# Each step is a make target, so a failure can be repeated on any machine. CONTRIBUTING.md describes the tiers.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  quick:
    runs-on: ubuntu-24.04
    timeout-minutes: 45
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - uses: Swatinem/rust-cache@v2
      - uses: actions/setup-go@v5
        with:
          go-version-file: bench/blind/go.mod
      - run: make lint lint-go
      - run: make deny DENY_CHECKS="bans licenses sources"
      - run: make test-quick

  root:
    needs: quick
    # The tests run one to a core, so set this variable to a runner with many.
    runs-on: ${{ vars.LARGE_RUNNER || 'ubuntu-24.04' }}
    timeout-minutes: 120
    container:
      # Debian, for its packages. Privileged, for namespaces, loop devices and FUSE.
      image: rust:1.95.0-bookworm
      options: --privileged --init --cgroupns=host --volume /dev:/dev --tmpfs /dev/shm:exec,size=8g
    steps:
      - uses: actions/checkout@v4
      - run: make test
      - if: ${{ !cancelled() }}
        uses: actions/upload-artifact@v4
        with:
          name: test-results
          path: target/nextest/default/junit.xml
