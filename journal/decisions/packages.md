# Packages

**Status:** in use.

**Problem.** There was nothing to install. `cargo install` took 35 minutes of CPU and gave 272 MB, and every build called itself 0.1.0.
The Kubernetes manifests had to be edited by hand, and no test read them.

## Size and time

Line tables were four fifths of the binary, so the `release` profile has none now. `cargo install` then gave 53 MB for 28 minutes of CPU, and `scripts/release` 34 MB for 25, in one build each. A profile of its own would not have helped,
since `cargo install` takes `release`. Stripping the functions' names too would save 10 MB more, but backtraces and `perf` need them.

The time fell only by about a fifth, and the two builds were not made alternately. `--timings` shows 413 units, and none with a tenth of the time. Four of the five longest are C libraries:
AWS-LC, zstd, SQLite and jemalloc. Nothing there is cheap to drop. The quick way is a release's binary.

## The commit in `--version`

| Option | A new commit rebuilds |
|---|---|
| A constant in `core`, which every crate could use | The whole workspace and every test |
| **The binary's own build script** | That one crate |
| A variable that only the release script sets | Nothing, but `cargo install` would give no commit |

The tests' check for stale binaries then took every commit for a changed source, so it now passes over git's files. There is no mark for
changes that are not committed, since the build script would have to watch every file. `scripts/release` refuses to build with them.

Cargo, npm, pip and Helm each want the version in their own manifest, also when they install from git. So it cannot be filled in
at the release. `scripts/version` sets all of them, and the lints fail if they differ.

## The Debian package

It is made by `dpkg-deb` from a finished binary. debhelper wants to drive the build, and cargo-deb would be one more tool to compile before the tests.

- **An installation starts nothing,** against Debian's habit. A machine that is meant for a cluster would begin a cluster of its own, and answer `/ready`.
- **A purge keeps the data,** since a node without settings has its only copy there.
- **The user is fixed.** With `DynamicUser`, an operator could neither give it a TLS key nor run `freshet backup` as it.

The unit was run once under Debian 12's systemd, in QEMU. Records stayed through an upgrade, `kill -9`, and a purge and a new installation.
Beside a second node, `systemctl stop` handed 16 shards over in 0.5 s, and no node was sealed.

## The chart

- **There is always an autoscaler,** and a fixed size is one whose bounds are equal. With a switch between `replicas` and an autoscaler,
  the upgrade that drops `replicas` shrinks the cluster to one pod. The price is that a new Deployment has one pod until the autoscaler's first round, about 15 s later.
- **Deployments, not a StatefulSet.** That would give pods names that clients could dial, but it stops a pod before it starts its successor.
- **One budget, not one for each zone,** which would let three nodes be evicted at once.

Without a container engine, the chart was installed once into the real API server, scheduler and controllers of Kubernetes 1.34, with six machines that existed only
as objects, and a script that marked pods ready.

## Git URLs

The tests first gave pip the checkout's own URL. In a shallow clone, as hosted CI makes, pip's partial clone had git 2.47 start one fetch within another
without end, and they outlived the test's timeout. The tests now commit the clients to a new repository, and a timeout ends a command's children too.

npm forgets the folder in a git URL when it resolves a branch, so it needs a commit's hash. A `package.json` at the root would spare that, but would repeat the client's manifest.

## Lints

Ruff and mypy saw only the Python client, and TypeScript had no linter. `scripts/lint` takes every file but a fixed list of older ones, so a new folder cannot be forgotten.
Asking git for the files since some commit would fail in a shallow clone. The linters' first run found no bug.

## What the documents had wrong

"Twenty busy writers" for a new Google bucket counted 50 PUTs each. In 0.1.0 a batch also had a receipt, and both were deleted, which makes 200 writes and five writers.
With rings, three writers made 154 PUTs a second after a warm-up of 45 s, and 257 and 263 after the default one (`bench steady --duration 20s`, one run each at 1,000, 150 and the default appends a second).
That would allow ten. The guide says five, to leave room for a failover's new writers.

The store's client silently dropped `AWS_SSE_KMS_KEY_ID` unless `AWS_SERVER_SIDE_ENCRYPTION` was set too. The key now suffices.
