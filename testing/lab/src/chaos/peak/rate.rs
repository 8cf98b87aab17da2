//! How the nodes' CPU grows with the rate of appends.

/// An append costs less CPU the more of them there are, since more share each wake-up and each
/// write. The rate is about this power of the CPU that it takes.
const ECONOMY_OF_SCALE: f64 = 1.4;

/// The rate that takes the part `wanted` of the nodes' CPU, as a multiple of one that takes `used`.
pub fn rate_factor(used: f64, wanted: f64) -> f64 {
    (wanted / used).powf(ECONOMY_OF_SCALE)
}
