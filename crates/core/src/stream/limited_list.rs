//! A list that is refused while it is decoded, before it has taken much memory.

use serde::{Deserialize, de};

/// Decodes a list whose items' sizes add up to at most a limit. An item without a size is too large by itself.
pub(super) struct LimitedList<T>(pub usize, pub fn(&T) -> Option<usize>);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for LimitedList<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a list that fits in an import")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let (mut items, mut room) = (Vec::new(), self.0);
        while let Some(item) = list.next_element()? {
            let left = self.1(&item).and_then(|size| room.checked_sub(size));
            room = left.ok_or_else(|| de::Error::invalid_length(items.len() + 1, &self))?;
            items.push(item);
        }
        Ok(items)
    }
}
