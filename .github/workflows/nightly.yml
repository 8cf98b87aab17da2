# The checks that are too slow for every change. See "Continuous integration" in CONTRIBUTING.md.
name: Nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  check:
    name: ${{ matrix.name }}
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container:
      # The image pins the compiler: keep it equal to `rust-version` in Cargo.toml.
      image: rust:1.95-trixie
      # The drills of a full disk mount a file system.
      options: --init --privileged
    strategy:
      fail-fast: false
      matrix:
        include:
          # Each night has seeds of its own. A failure prints its seed, which replays anywhere.
          - name: simulation
            run: |
              sim="cargo run --locked --profile sim -p freshet-sim --"
              $sim --seeds 50000 --from $((GITHUB_RUN_NUMBER * 50000))
              $sim --seeds 2000 --repeat
              $sim --suite peak --seeds 70
          - name: fuzzing
            run: |
              cargo install --locked cargo-fuzz
              scripts/fuzz 600
          - name: promise check
            run: |
              rustup component add rustfmt clippy
              scripts/install
              apt-get install -qq -y --no-install-recommends awscli
              scripts/promise-check
          - name: mutations
            run: scripts/mutate
          - name: advisories
            run: |
              cargo install --locked cargo-deny@0.22.3
              cargo deny --locked check advisories
    steps:
      - uses: actions/checkout@v4
      - run: ${{ matrix.run }}
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.name }}
          if-no-files-found: ignore
          path: |
            testing/fuzz/libfuzzer/artifacts
            /tmp/promise-check-*
