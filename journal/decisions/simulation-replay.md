# A seed must replay

**Status:** in use.

**The problem.** `freshet-sim --seed 194` gave two different traces at `5d8d5eb`. The test of repeatability
compared the logs of 16 seeds, and happened to pass.

**How large it was.** Each run now has a digest of every poll, random number, packet and upload, and of the
clients' history. `--repeat` runs a seed among the others with no logging, and then twice in a process of its
own with all of it. The three digests must agree, and the two logs byte for byte.

    cargo run --profile sim -p freshet-sim -- --seeds 2000 --repeat

Just before the fix, **56 of 1,000 seeds** did not repeat. Three were among the first 48, which the tests
run, and two of those were shown up by the digest alone.

**The cause.** Tokio's `watch` channel puts each waiter on one of eight lists, which it picks with a generator
that is seeded by the operating system. The executor was built to hide the order of wake-ups, and does. But a
`FuturesUnordered` is an executor too, and polls in that order. So two adoptions that waited for the same map
went on in either order. `quick_cache`, `Shared` and the hash seeds were suspected too, and are innocent.

| Option | |
|---|---|
| Seed tokio's generator | Needs `--cfg tokio_unstable` in every build, which any `RUSTFLAGS` silently replaces. |
| Ban `FuturesUnordered` | `join_all` and `buffered` use it too, and it is not what draws the lots. |
| **A `watch` of our own** | A lock and one `Notify`, in `host`. Lints ban tokio's, and the generator itself, which catches a `select!` without `biased`. |

Only the last was built. With it, none of 2,000 seeds differs. The lints now cover `core`, `admission` and
`sim` as well. They cannot see into a library, so run `--repeat` after adding one.
