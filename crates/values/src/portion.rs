//! Limiting a sequence by its size in bytes.

/// The first items, up to and including the one that brings their total size to `bytes`. The last
/// may overshoot, so an item that is larger than `bytes` is still returned.
pub fn portion<T>(
    items: impl IntoIterator<Item = T>,
    bytes: usize,
    size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = T> {
    let mut sum = 0;
    items.into_iter().take_while(move |item| {
        let before = sum;
        sum += size(item);
        before < bytes
    })
}
