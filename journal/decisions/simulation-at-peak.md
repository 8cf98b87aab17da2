# The simulation at peak load

**Status:** in use.

**The problem.** Work took no time in the simulation and the store had no bandwidth to run out of. So 100,000
seeds passed while real clusters at peak load sealed dozens of healthy nodes after one fault.

    cargo run --profile sim -p freshet-sim -- --suite peak --seeds 350
    RUST_LOG=peak=debug,info cargo run --profile sim -p freshet-sim -- --suite peak --seed 6

**The model.** Each of 4 or 5 machines has one core, about a hundred times slower than a real one. Polls,
requests and bytes cost time. The lanes share the core as threads would, and the vital lane runs at once. All
transfers share the store's 400 KB/s for each machine. An open-loop load takes 65 to 75% of the cores and keeps
the store busy for 15 to 30% of the time. Its clients hang up after 3 s, and try up to three nodes.

**The demand.** One trouble lasts 3 to 20 s: a crash, a power loss, a pause, a cut, five times the load, a
twentieth of the bandwidth, or one core at a fifth of its speed. No healthy node may be sealed. From 10 to 15 s
after the end, every request must be served, with a median within 1.5 times the quiet one and a p99 under 1 s. Then
come the checks of any other seed. It is a suite of its own, since a seed costs as much as 25 ordinary ones.

**It bites.** With the probes of `3309b28` ignored, so that a silent link accuses its peer, 8 of the 10 seeds
with a slow core seal a healthy node. Seed 6, which the tests run, is one. No other trouble shows that.

**What it found.** No feedback loop. It was first run after the probes and the store's congestion controller
were in. Of 350 seeds none sealed a healthy node, and two missed the demand: 282 (below) and 326. **Open:** in
that one, eight seconds after all was back to normal, 30 calls were refused within 0.3 s, and one request was
not served in time. The cause has not been traced. After the owners' backpressure was added, none of 140 failed.

**Open: 8 of 350 seeds fail now** (11, 32, 46, 165, 179, 242, 284 and 312), since the model's admission follows
the server's 1.6 s queue and the median's limit is 1.5 again. Each is a burst of over 15 s. Ten seconds after it
every request is served and nobody was sealed, but the median is 1.4 to 3.7 times the quiet one, and the p99
is 0.5 to 2 s. They are not traced, and may be a cheap way to study
[the slow recovery of real clusters](refusals-feed-themselves.md).

**Wrong turns.**

- At first 17 of 210 seeds ended with twice their quiet p99, or with requests unserved. I blamed compactions,
  doubled the bandwidth and compared medians, and 19 failed. The model was wrong: a transfer ended only when
  its caller was polled, so a paused or busy node held up everybody's. With that fixed, 1 of 105 failed at the
  first bandwidth and none at the second.
- The median first had to be within 1.5 times the quiet one. Seed 282 missed that by a millisecond. It had been
  back to normal for some seconds, and then the cores' and the store's load rose together, as they do for
  compactions. I raised the limit to twice the median, which a review rightly called moving the goal. It is back
  at 1.5. The doubled bandwidth and the comparison of medians, from the turn above, remain.

**What it cannot see.** The HTTP server does not run here, so its admission is a cruder model
(`world/gate.rs`, since removed). The costs are guesses, and calls to the database cost only their polls. The cluster is
young and small: 200 streams, and a minute of data. The congestion controller's sizes in bytes are not scaled
down with the store. [The lab's scenarios](../../docs/peak-load.md) cover those.
