//! Detects that a link is *jammed*: it works, but calls queue on their way to the owner.
//!
//! A late pong does not show that by itself, since it may be waiting behind the owner's own messages. A
//! second link would not help then. So the owner must also have said that it is receiving without a break.

use std::sync::atomic::Ordering::Relaxed;

use freshet_membership::timing::relay::{JAM_REPORT_LASTS_TICKS, JAMMED_AFTER_TICKS};

use super::link::RemoteLink;

#[derive(Default)]
pub(super) struct JamDetector {
    /// The ticks for which the owner's last report still counts.
    report_ticks: u32,
    /// The ticks in a row in which the link has seemed jammed.
    jammed_ticks: u32,
}

impl JamDetector {
    /// Looks at the link, once in each tick. Returns for how many ticks it has seemed jammed.
    pub fn tick(&mut self, link: &RemoteLink) -> u32 {
        self.report_ticks = if link.is_owner_receiving.swap(false, Relaxed) {
            JAM_REPORT_LASTS_TICKS
        } else {
            self.report_ticks.saturating_sub(1)
        };
        let is_pong_late =
            link.ticks_since_pong.load(Relaxed) >= JAMMED_AFTER_TICKS || link.is_backlogged();
        self.jammed_ticks =
            if self.is_owner_receiving() && is_pong_late { self.jammed_ticks + 1 } else { 0 };
        self.jammed_ticks
    }

    pub fn is_owner_receiving(&self) -> bool {
        self.report_ticks > 0
    }
}
