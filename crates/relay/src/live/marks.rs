//! What one live view has yet to read.

use std::task::{Context, Poll, Waker};

use freshet_core::StreamName;
use freshet_core::stream::Refusal;
use freshet_core::view::ViewQuery;
use parking_lot::Mutex;

/// The most memory that a view's stale names take. Beyond it, the view is listed again.
const MAX_STALE_BYTES: usize = 8 << 10;
/// What a stale name takes besides its text.
const BYTES_PER_NAME: usize = 48;

pub(super) struct ViewMarks {
    pub query: ViewQuery,
    state: Mutex<MarksState>,
}

#[derive(Default)]
struct MarksState {
    stale: StalePart,
    waker: Option<Waker>,
}

/// The part of a view that may have changed since it was read.
#[derive(Default)]
pub(super) enum StalePart {
    /// All of it, but it may not be read yet.
    #[default]
    Unarmed,
    Names(Vec<StreamName>),
    All,
    /// The view gets no more hints.
    Failed(Box<Refusal>),
}

impl ViewMarks {
    pub fn new(query: ViewQuery) -> Self {
        Self { query, state: Mutex::default() }
    }

    /// Notes a hint.
    pub fn mark(&self, name: &StreamName) {
        if !self.query.covers(name) {
            return;
        }
        self.change(|stale| {
            let StalePart::Names(names) = stale else { return };
            if names.contains(name) {
                return;
            }
            names.push(name.clone());
            let bytes = names.iter().map(|name| BYTES_PER_NAME + name.as_str().len());
            if bytes.sum::<usize>() > MAX_STALE_BYTES {
                *stale = StalePart::All;
            }
        });
    }

    /// Arms the view, or has it listed again.
    pub fn mark_all(&self) {
        self.change(|stale| {
            if !matches!(stale, StalePart::Failed(_)) {
                *stale = StalePart::All;
            }
        });
    }

    pub fn is_armed(&self) -> bool {
        !matches!(self.state.lock().stale, StalePart::Unarmed)
    }

    pub fn fail(&self, refusal: Refusal) {
        self.change(|stale| *stale = StalePart::Failed(refusal.into()));
    }

    fn change(&self, change: impl FnOnce(&mut StalePart)) {
        let mut state = self.state.lock();
        change(&mut state.stale);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Ready once there is something to [take](Self::take).
    pub fn poll_stale(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        match &state.stale {
            StalePart::All | StalePart::Failed(_) => return Poll::Ready(()),
            StalePart::Names(names) if !names.is_empty() => return Poll::Ready(()),
            StalePart::Names(_) | StalePart::Unarmed => {}
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Takes the marks. The caller must begin to read only afterwards.
    pub fn take(&self) -> StalePart {
        match &mut self.state.lock().stale {
            StalePart::Unarmed => StalePart::Unarmed,
            StalePart::Failed(refusal) => StalePart::Failed(refusal.clone()),
            stale => std::mem::replace(stale, StalePart::Names(Vec::new())),
        }
    }
}
