# The tests run in lanes

**Status:** in use.

**The problem.** `scripts/test` took 2,297 s on 32 cores at `68a9f1c4`. Its phases ran one after another. Timing each test showed why that was slow:

| Tests | Wall time, summed | CPU time |
|---|---|---|
| The simulation | | 4,200 s, of which 680 s are one test |
| Whole nodes on a paused clock | | 700 s |
| `chaos::`, e2e's `faults`, and the lab's tools | 2,760 s | 1,700 s |
| All other tests of real processes | 3,400 s | 720 s |

Those were taken on a busy machine, so they are upper bounds. The last row's tests use a fifth of a core, and each was given four. Three builds each compiled all dependencies, and four suites that mostly wait began last.

**The changes.** None was timed by itself on a quiet machine.

- Lanes run together, and tests have weights.
- The last and the next release use the tests' build directory and features, so they compile only Freshet's own crates.
- The development profile has no line tables, which shrank the server's executable from 226 to 96 MB.
- The installs and the other languages' lints run beside the build.

**What failed.** The first layout gave the peak tests half of the cores, and let the simulations and builds run at a low priority on the cores of all other real clusters.
It took 1,094 s, with the simulations moved to the idle half by hand after eleven minutes. The next release took 408 s to build, while that half waited for it.
A failover on Azurite took 11.0 s, against a limit of 10. That was not the product's doing: beside other builds, 0.3.0 took 11.7, 2.2 and 4.9 s, and this build 4.6, 2.0 and 4.1 s, in alternating runs.
So a low priority does not protect a cluster, and now no lane that computes shares its cores.

**A wrong guess.** Cargo does not turn incremental compilation off when `CI` is set, so `.ci/run` does.

**Not done.** The cluster tests are still one binary. Their modules use each other's helpers in about a hundred places, which must move to a rig first.

**The result.** With disjoint cores, a fresh clone of `3ebeb806` passed in 1,181 s, in one run. The build took 238 s. The clients' lane ended at 809 s, the loads' at 1,001 s, and the simulation's last.

Later the computing lane got the others' cores as they fell free, and its longest regressions got several threads. A fresh clone of `60f29fdb` then took 1,034 s.

**Flakes.** Fresh seeds then showed five cluster tests that failed in 6 to 27% of runs. Four had not allowed for [the blank before an upload](../bugs/bug-314-late-upload-outlives-a-purge.md), and one parsed a 503 as JSON.
Waiting only for an object that is no blank changed nothing: the run that names it comes later. A reviewer who had not written the mends accepted them, once stuck blanks had a test of their own again.
