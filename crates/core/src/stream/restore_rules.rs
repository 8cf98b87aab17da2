//! The rules by which a restored stream takes over its [saved head](SavedHead).

use super::fork::{AncestorNames, CopyState, RestoreGoal};
use super::{
    Answer, Change, Context, CopyChange, Decision, FencePage, Info, ProducerFence, Producers,
    SavedHead, StreamHead, Write,
};

/// The change that follows the `import` in its batch of the WAL.
pub(super) fn after_import(import: &Write, saved: &SavedHead, context: &Context) -> Option<Change> {
    let producer = import.stamp.as_ref()?.producer.clone();
    // An untraced stream shows in every tenant's erasures, so no import may declare one.
    let known = saved.ancestors.iter().filter(|it| it.as_str() != AncestorNames::UNKNOWN);
    let names = Vec::from_iter(known.cloned());
    let ancestors = (!names.is_empty()).then_some(AncestorNames { names, has_unnamed: false });
    let (end, closes, awaits_fences) = (saved.end, saved.closed, saved.has_more_fences);
    let goal = RestoreGoal { producer, end, closes, awaits_fences };
    let room = context.inline_producers.saturating_sub(1);
    Some(fence(goal, ancestors, &saved.fences, &Producers::default(), room))
}

/// A page may come twice. That does no harm, since no other producer appends before the last page has come.
pub(super) fn fence_page(
    head: &StreamHead,
    info: Info,
    page: FencePage,
    context: &Context,
) -> Decision {
    let goal = head.unmet_goal().filter(|it| it.awaits_fences && it.producer == page.restore);
    let Some(goal) = goal else { return Decision::Answer(Ok(Answer::Found(info))) };
    let goal = RestoreGoal { awaits_fences: !page.is_last, ..goal.clone() };
    let room = context.inline_producers.saturating_sub(head.producers.count());
    let room = if head.overflowed { 0 } else { room };
    let change = fence(goal, None, &page.fences, &head.producers, room);
    Decision::Log(head.id, change, Answer::Found(info))
}

/// Divides the `fences` between the rows and the head, which has these `inline` producers, and `room` for more.
fn fence(
    goal: RestoreGoal,
    ancestors: Option<AncestorNames>,
    fences: &[ProducerFence],
    inline: &Producers,
    room: usize,
) -> Change {
    // Only a claim gives its holder an epoch.
    let is_foreign =
        |it: &&ProducerFence| it.producer != goal.producer && !it.producer.is_of_claims();
    let mut change = CopyChange::default();
    let mut admitted = Vec::new();
    for fence in fences.iter().filter(is_foreign) {
        let mut is_inline =
            inline.get(&fence.producer).is_some() || admitted.contains(&&fence.producer);
        if !is_inline && fence.key_use.is_none() && admitted.len() < room {
            admitted.push(&fence.producer);
            is_inline = true;
        }
        if is_inline { &mut change.inline } else { &mut change.rows }.push(fence.clone());
    }
    change.state = CopyState { goal: Some(goal), ancestors };
    Change::Copy(Box::new(change))
}
