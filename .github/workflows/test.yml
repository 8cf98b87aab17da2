# What every change must pass. See "Continuous integration" in CONTRIBUTING.md.
name: Test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 120
    container:
      # The image pins the compiler: keep it equal to `rust-version` in Cargo.toml.
      image: rust:1.95-trixie
      # The tests of a full disk mount a file system in a user namespace.
      options: --init --privileged
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests build the last release from its commit.
          fetch-depth: 0
      # The checkout belongs to another user than the container's, and the build asks git for its commit.
      - run: git config --global --add safe.directory "*"
      - uses: azure/setup-helm@v4
      - run: rustup component add rustfmt clippy
      - run: cargo install --locked cargo-nextest@0.9.143
      - run: scripts/test

  dependencies:
    runs-on: ubuntu-latest
    timeout-minutes: 30
    container: rust:1.95-trixie
    steps:
      - uses: actions/checkout@v4
      - run: cargo install --locked cargo-deny@0.22.3
      # Advisories are checked nightly: a new one is no fault of the change at hand.
      - run: cargo deny --locked check bans licenses sources
