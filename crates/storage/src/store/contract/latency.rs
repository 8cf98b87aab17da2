//! A measurement of the store's latency, which is most of an append's and of a cold read's.

use std::time::Duration;

use super::scratch::{BrokenRule, ScratchSpace, concurrently, require};
use crate::timing;

const SAMPLES: usize = 200;
/// The size in bytes of each object: that of a WAL object under a moderate load.
const OBJECT_BYTES: usize = 16 << 10;

/// The median PUT and the median GET are quick enough not to be taken for congestion.
pub async fn measure(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let keys = Vec::from_iter((0..SAMPLES).map(|n| scratch.key(format_args!("latency-{n}"))));
    let body = scratch.random_bytes(OBJECT_BYTES);
    let puts = concurrently(keys.iter().map(|key| timed(scratch, scratch.put(key, &body)))).await?;
    let gets = concurrently(keys.iter().map(|key| timed(scratch, scratch.get(key, None)))).await?;

    let [put_median, put_p90] = median_and_p90(puts);
    let [get_median, get_p90] = median_and_p90(gets);
    let figures = format!(
        "p50/p90 for {} KiB: PUT {}/{} ms, GET {}/{} ms",
        OBJECT_BYTES >> 10,
        put_median.as_millis(),
        put_p90.as_millis(),
        get_median.as_millis(),
        get_p90.as_millis(),
    );
    require(put_median.max(get_median) <= timing::SLOWEST_USABLE_STORE, &figures)?;
    Ok(format!("{figures}; an append waits for about one PUT"))
}

async fn timed<T>(
    scratch: &ScratchSpace,
    request: impl Future<Output = Result<T, BrokenRule>>,
) -> Result<Duration, BrokenRule> {
    let sent = scratch.host.now();
    request.await?;
    Ok(scratch.host.now() - sent)
}

fn median_and_p90(mut samples: Vec<Duration>) -> [Duration; 2] {
    samples.sort_unstable();
    [50, 90].map(|percent| samples[samples.len() * percent / 100])
}
