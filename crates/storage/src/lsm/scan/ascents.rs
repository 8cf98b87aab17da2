//! The *ascents* of a run: its longest pieces in which the names ascend.
//!
//! A sound run is one ascent. One that is [out of order](crate::lsm::RunOrder) is sorted by merging its ascents,
//! as a natural merge sort does.

pub(crate) struct AscentCount {
    pub count: usize,
    pub has_unread_rows: bool,
}

/// Which ascents of its run a cursor takes, and which it has reached.
#[derive(Clone, Copy)]
pub(super) struct Ascents {
    /// `None` stands for all.
    wanted: Option<usize>,
    /// A run with more is damaged.
    most: usize,
    current: usize,
}

impl Ascents {
    pub const ONE: Self = Self { wanted: None, most: 1, current: 0 };
    pub const ANY: Self = Self { wanted: None, most: usize::MAX, current: 0 };

    pub fn each_of(count: usize) -> impl Iterator<Item = Self> {
        (0..count).map(move |wanted| Self { wanted: Some(wanted), most: count, current: 0 })
    }

    pub fn may_be_several(self) -> bool {
        self.most > 1
    }

    /// Goes on to the next ascent. Returns `false` if there should be none.
    pub fn begin_next(&mut self) -> bool {
        let is_expected = self.met() < self.most;
        self.current += usize::from(is_expected);
        is_expected
    }

    pub fn is_in_wanted(self) -> bool {
        self.wanted.is_none_or(|wanted| wanted == self.current)
    }

    pub fn met(self) -> usize {
        self.current + 1
    }
}
