# A profile's guidance saves a third

**Status:** in use.

## The problem

A stock append over HTTP/2 with its delivery takes 60 to 100 µs, and no function has more than 3% of that but `memmove`. It passes through a dozen crates once, and then waits for a tenth of a second.
So its code is as cold as its data, and tuning any one function gains a percent. The virtual machine has no counters with which to show the misses.

## The options

All five ran side by side, three times, on a machine at a load of 20. The rings were in their first lap, which costs every build but `67822936` twice the PUTs.

    freshet-lab bench steady --rate 15000 --streams 30000 --tailers 30000 --sse-percent 100 --zipf 0.6 --tenants 1 --duration 12s -- --threads 2

| | µs for an append and its delivery | Over `db75a769` |
|---|---|---|
| `67822936` | 85.9, 91.7, 91.3 | 0.88 |
| `db75a769` | 97.5, 105.2, 102.6 | 1 |
| That, tuned by hand (below) | 95.4, 100.9, 100.1 | 0.97 |
| That, with fat LTO alone | 85.0, 89.3, 88.5 | 0.86 |
| **That, with fat LTO and a profile** | 67.5, 70.0, 68.8 | 0.68 |

The profile came from other rates, sizes and numbers of streams than the measurement, but from the same generator.

## Thin LTO with a profile

Two builds with fat LTO take 50 minutes of CPU, much of it on one core. So at `9e78df2d`, `scripts/optimise` used thin LTO. **It never finished.**
In one attempt its training ended well, and rustc 1.95 then crashed in LLVM's `emitFunctionBody`. A second failed after 634 s, and its log was not kept.
LLVM's continuous mode (`%c`) gave truncated profiles, so the nodes must exit by themselves.
That commit's figures in [the benchmarks](../measurements/benchmark-runs.md#the-figures-up-to-9e78df2d) are of the plain release build, in which a stock append costs as much as at `67822936`.

## The release build

With fat LTO the same script works, and `scripts/release` uses it. It ran once, at `32ccb2a6`, and took 63 minutes on a share of four crowded cores. Its binary and a plain release build then ran
side by side, three times, on a machine at a load of 120.

| µs for an append and its delivery | `--release` | `scripts/optimise` | |
|---|---|---|---|
| `bench steady --rate 8000 --streams 30000 --tailers 30000 --sse-percent 100 --zipf 0.6 --tenants 1 --warm-up 25s --duration 12s -- --threads 2` | 98.8, 92.8, 93.5 | 63.6, 63.5, 63.0 | 0.68 |
| `bench delivered --tenants 1 --rate 40000 --streams 150000 --warm-up 5s --duration 30s -- --threads 2` | 16.2, 16.4, 16.3 | 12.3, 12.6, 12.3 | 0.76 |

The benchmarks' page keeps to plain release builds, which anyone gets from Cargo. The Dockerfile has only fat LTO, since its build has no database to train on.

## Tuning by hand

Four changes were timed together, since each is below the noise. The shares are those of the profile before.

| Change | Share of the profile that it addresses |
|---|---|
| An event no longer polls its reader's two timers and three wait lists | 3% over HTTP/2 |
| An append's future has no room for a read or a create | 2% over HTTP/2 |
| The WAL's encoder prefetches entries | 1.5% in batch calls |
| A stream's first recent span gets room for one, and not for four | 0.7% in batch calls |

Larger thread caches in jemalloc gained nothing: 61.4 µs against 62.1 in the one round that was not overloaded. Huge pages gave 59.4, for a quarter more memory.
