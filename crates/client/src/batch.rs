//! Batch calls: sends items to their owners, and retries those that are safe to retry.
//!
//! An attempt whose answer is lost can still arrive after its retry has succeeded. So that it cannot
//! bring back a stream that has been deleted since, a creation names the last deletion that the client
//! knows of. That is none at first, and the owner's refusal tells it of a later one.
//!
//! A stamped append, a closing, a trim and a deletion name the last deletion too, so that no copy of them
//! reaches a later stream. That is looked up first: after a lost answer, a refusal would not tell whether
//! the change had been made. An append that is in doubt keeps its condition, so it may also keep creating
//! its stream: if that has been deleted since, the retry is refused.

use std::collections::{HashMap, HashSet};

use freshet_core::batch::{self, ConditionalItem, Item, MAX_ITEMS, MAX_READS, MAX_REQUEST_BYTES};
use freshet_core::stream::{
    Annotate, Answer, Append, OffsetTerm, Op, Outcome, ProducerId, Refusal,
};
use freshet_core::{LogicalTime, StreamName};
use futures::future::join_all;
use http::Method;
use tokio::time::{Instant, timeout};

use crate::cluster::ClusterHandle;
use crate::deletions::DeletedNames;
use crate::node_client::{NodeClient, RequestFailure};
use crate::retry::CallBackoff;
use crate::{Error, timing};

/// An upper bound on an item's size without its records: a name, a content type, a stamp and so on.
const ITEM_BYTES: usize = 1400;
/// The size from which a call that times out may have done so for sharing a narrow link.
const LARGE_UPLOAD_BYTES: usize = 64 << 10;

/// What came of all attempts at an item.
pub struct ItemAttempts {
    pub last: Result<Answer, Error>,
    /// Whether some attempt may have changed the stream.
    pub in_doubt: bool,
}

impl ItemAttempts {
    /// The item's result. Few refusals [end a doubt](settles_doubt): a refusal may be given before the stream is
    /// asked, or by a later stream of the same name.
    pub fn result(self) -> Result<Answer, Error> {
        self.last.map_err(|error| if self.in_doubt { Error::UNKNOWN } else { error })
    }
}

/// Checks the items, sends each owner its share, and returns the results in the items' order.
pub async fn send(
    cluster: &ClusterHandle,
    items: impl IntoIterator<Item = ConditionalItem>,
) -> Vec<Result<Answer, Error>> {
    let mut results = Vec::new();
    let mut valid = Vec::new();
    for (index, item) in items.into_iter().enumerate() {
        let op = &item.item.op;
        match batch::check_op(op).and(batch::check_annotate(op, item.annotate.as_deref())) {
            Ok(()) => valid.push((index, item)),
            Err(invalid) => results.push((index, Err(invalid.into()))),
        }
    }
    let groups = Vec::from_iter(cluster.router.view().group(valid, |(_, it)| &it.item.name));
    let settled = join_all(groups.into_iter().map(|group| async {
        let (indexes, items): (Vec<_>, Vec<_>) = group.into_iter().unzip();
        let attempts = send_to_owner(cluster, &items).await;
        indexes.into_iter().zip(attempts.into_iter().map(ItemAttempts::result))
    }));
    results.extend(settled.await.into_iter().flatten());
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Sends valid items that have one owner, in as many requests as it takes, one after another.
pub async fn send_to_owner(
    cluster: &ClusterHandle,
    mut items: &[ConditionalItem],
) -> Vec<ItemAttempts> {
    let mut results = Vec::with_capacity(items.len());
    let mut doubted = DoubtedChanges::default();
    let mut most_items = MAX_ITEMS;
    while !items.is_empty() {
        let (request, rest) = items.split_at(items_that_fit(items).min(most_items));
        let mut entries = Vec::from_iter(request.iter().map(BatchEntry::new));
        entries.iter_mut().for_each(|entry| doubted.stop_overtaking(entry));
        add_conditions(&mut entries, &look_up_streams(cluster, request).await);
        send_entries(cluster, &mut entries).await;
        if request.len() > 1 && is_refused_for_size(&entries) {
            most_items = request.len() / 2;
            continue;
        }
        most_items = most_items.saturating_mul(2);
        entries.iter().for_each(|entry| doubted.note(entry));
        for entry in entries.iter().filter(|it| it.result.as_ref().is_ok_and(Answer::is_deletion)) {
            cluster.deletions.tell(&DeletedNames::One(entry.item.name.clone()));
        }
        results.extend(entries.into_iter().map(BatchEntry::finish));
        items = rest;
    }
    results
}

/// Whether nothing was done, since one record is over the nodes' limit. Smaller requests then find that one.
fn is_refused_for_size(entries: &[BatchEntry]) -> bool {
    entries.iter().all(|entry| entry.result.is_err() && !entry.in_doubt)
        && entries.iter().any(|it| matches!(it.result, Err(Error::Rejected { status: 413, .. })))
}

/// Looks up the streams that have a stamped append or a destructive item, unless that has a condition.
async fn look_up_streams(
    cluster: &ClusterHandle,
    items: &[ConditionalItem],
) -> HashMap<StreamName, Result<LogicalTime, Error>> {
    let needs_stream = |op| is_stamped_append(op) || is_destructive(op);
    let changes = items.iter().filter(|it| it.last_deletion.is_none() && needs_stream(&it.item.op));
    let names = HashSet::<_>::from_iter(changes.map(|it| &it.item.name));
    let creators =
        items.iter().filter(|it| is_stamped_append(&it.item.op) && may_create(&it.item.op));
    let created = HashSet::<_>::from_iter(creators.map(|it| &it.item.name));
    let look_up = |name: &StreamName| {
        let op = if created.contains(name) { Op::LookUpName } else { Op::LookUp };
        Item { name: name.clone(), op }.into()
    };
    let look_ups = Vec::from_iter(names.into_iter().map(look_up));
    let mut entries = Vec::from_iter(look_ups.iter().map(BatchEntry::new));
    send_entries(cluster, &mut entries).await;
    let deletions = entries.into_iter().map(|entry| match entry.result {
        Ok(Answer::LookedUp { last_deletion }) => Ok(last_deletion),
        Ok(_) | Err(Error::Refused(Refusal::Unknown)) => Err(Refusal::Unavailable.into()),
        Err(error) => Err(error),
    });
    look_ups.iter().map(|it| it.item.name.clone()).zip(deletions).collect()
}

async fn send_entries(cluster: &ClusterHandle, entries: &mut [BatchEntry<'_>]) {
    let mut backoff = cluster.backoff();
    let mut failed = None;
    let (mut takes_turn, mut has_tried) = (false, false);
    while entries.iter().any(|entry| entry.open) {
        let turn = if takes_turn { Some(cluster.upload_turn.lock().await) } else { None };
        if takes_turn && backoff.is_client_stalled() {
            break;
        }
        let open = Vec::from_iter(entries.iter().filter(|it| it.open).map(BatchEntry::attempt));
        let bytes = open.iter().map(|it| it.item.op.bytes()).sum::<usize>();
        // A call that a relay holds is given up, so it must be safe to send again.
        let can_repeat =
            open.iter().all(|it| !it.item.op.is_change() || is_idempotent(&it.item.op));
        let relay = (can_repeat && !has_tried)
            .then(|| cluster.router.relay_for(open.len(), bytes))
            .flatten();
        has_tried = true;
        let node = relay
            .clone()
            .unwrap_or_else(|| cluster.router.view().pick(&open[0].item.name, failed.as_ref()));
        let sent_at = Instant::now();
        let exchanging = exchange(&node, &open, &backoff);
        let answers = match &relay {
            None => exchanging.await,
            Some(_) => timeout(timing::RELAY_PATIENCE, exchanging).await.unwrap_or_else(|_| {
                Err(RequestFailure { error: Refusal::Unavailable.into(), in_doubt: true })
            }),
        };
        drop(turn);
        let may_have_lacked_bandwidth =
            sent_at.elapsed() >= timing::RESPONSE_TIMEOUT && bytes >= LARGE_UPLOAD_BYTES;
        let attempted = open.len();
        let sent = entries.iter_mut().filter(|entry| entry.open);
        match answers {
            Ok(outcomes) => sent.zip(outcomes).for_each(|(entry, outcome)| entry.answer(outcome)),
            Err(failure) => sent.for_each(|entry| entry.fail(&failure)),
        }
        keep_order(entries);
        let open = entries.iter().filter(|entry| entry.open);
        let Some(error) =
            open.clone().filter(|it| !it.is_corrected).find_map(|it| it.result.as_ref().err())
        else {
            // Those that have only learnt of a deletion are sent again at once. A batch may delete a
            // name many times itself, so an attempt that has settled some item takes no patience.
            let left = open.count();
            if left > 0 && (left < attempted || backoff.allows_correction()) {
                continue;
            }
            if !entries.iter().any(|entry| entry.result.as_ref().is_err_and(Error::is_transient)) {
                backoff.succeed();
            }
            break;
        };
        // Any other node would only relay to the one that is overloaded.
        failed = (!matches!(error, Error::Refused(Refusal::Overloaded(_)))).then_some(node);
        if relay.is_some() && failed.is_some() {
            cluster.router.change_relay();
        }
        if may_have_lacked_bandwidth && !takes_turn && !backoff.is_stalled(None) {
            // A random pause would put a stream's appends out of order.
            takes_turn = true;
        } else if !backoff.pause(error).await {
            break;
        }
    }
}

/// How many of `items` fit in one request.
fn items_that_fit(items: &[ConditionalItem]) -> usize {
    let mut bytes = 0;
    let mut reads = 0;
    let fits = |ConditionalItem { item, .. }: &&ConditionalItem| {
        bytes += ITEM_BYTES + item.op.bytes();
        reads += usize::from(matches!(item.op, Op::Read(_)));
        bytes <= MAX_REQUEST_BYTES && reads <= MAX_READS
    };
    items.iter().take(MAX_ITEMS).take_while(fits).count()
}

async fn exchange(
    node: &NodeClient,
    items: &[ConditionalItem<&Item>],
    backoff: &CallBackoff,
) -> Result<Vec<Outcome>, RequestFailure> {
    let mut request = Vec::with_capacity(items.iter().map(|it| 96 + it.item.op.bytes()).sum());
    batch::encode_items(items, &mut request);
    let headers =
        [("content-type", batch::SALTED_MEDIA_TYPE), ("accept", batch::UNKEPT_MEDIA_TYPE)];
    let (headers, body) =
        node.send(Method::POST, "/v1/batch", &headers, request.into(), Some(backoff)).await?;
    let response = node.read_to_end(body).await?;
    let outcomes =
        batch::decode_results(&response).map_err(|error| node.mark_unreachable(error))?;
    if outcomes.len() != items.len() {
        return Err(node.mark_unreachable("results are missing"));
    }
    let is_transient = |refusal: &Refusal| Error::from(refusal.clone()).is_transient();
    let is_the_clusters =
        |it: &Refusal| is_transient(it) || matches!(it, Refusal::StoreFull | Refusal::Damaged(_));
    if outcomes.iter().any(|outcome| outcome.as_ref().is_err_and(is_the_clusters)) {
        node.last_refusal.note(&headers);
    }
    if outcomes.iter().all(|outcome| outcome.as_ref().is_err_and(is_transient)) {
        node.note_refusal();
    } else {
        node.note_progress();
    }
    Ok(outcomes)
}

/// An item, and the result of its attempts so far.
struct BatchEntry<'a> {
    item: &'a Item,
    last_deletion: Option<LogicalTime>,
    offsets: Option<Box<OffsetTerm>>,
    annotate: Option<Box<Annotate>>,
    /// Whether the item is meant for the stream that followed `last_deletion`, and for no later one.
    is_pinned: bool,
    result: Result<Answer, Error>,
    /// Whether some attempt may have changed the stream.
    in_doubt: bool,
    /// Whether the item is to be sent, for the first time or again.
    open: bool,
    /// Whether the last attempt failed only for its condition, so that the next needs no pause.
    is_corrected: bool,
}

impl<'a> BatchEntry<'a> {
    fn new(
        ConditionalItem { item, last_deletion, offsets, annotate }: &'a ConditionalItem,
    ) -> Self {
        Self {
            item,
            last_deletion: *last_deletion,
            offsets: offsets.clone(),
            annotate: annotate.clone(),
            is_pinned: last_deletion.is_some(),
            result: Err(Refusal::Unavailable.into()),
            in_doubt: false,
            open: true,
            is_corrected: false,
        }
    }

    fn attempt(&self) -> ConditionalItem<&Item> {
        ConditionalItem {
            item: self.item,
            last_deletion: self.last_deletion,
            offsets: self.offsets.clone(),
            annotate: self.annotate.clone(),
        }
    }

    fn answer(&mut self, outcome: Outcome) {
        let in_doubt = matches!(outcome, Err(Refusal::Unknown));
        self.in_doubt &= !settles_doubt(&self.item.op, &outcome);
        let has_meta = self.annotate.as_ref().is_some_and(|it| it.meta.is_some());
        let may_be_in_deleted_stream =
            self.in_doubt && (has_meta || is_stamped_append(&self.item.op));
        match outcome {
            Err(Refusal::DeletedSince { .. }) if self.is_pinned || may_be_in_deleted_stream => {
                self.note(Err(Refusal::NotFound.into()), false);
            }
            Err(Refusal::DeletedSince { last_deletion }) => {
                // This is the result if the item is not sent again.
                self.note(Err(Refusal::Unavailable.into()), false);
                self.is_corrected = self.last_deletion < Some(last_deletion);
                self.last_deletion = Some(last_deletion);
            }
            outcome => self.note(outcome.map_err(Error::from), in_doubt),
        }
    }

    fn fail(&mut self, failure: &RequestFailure) {
        self.note(Err(failure.error.clone()), failure.in_doubt);
    }

    fn note(&mut self, result: Result<Answer, Error>, in_doubt: bool) {
        self.in_doubt |= in_doubt && self.item.op.is_change();
        let harmless = !self.in_doubt || is_idempotent(&self.item.op);
        self.open = harmless && result.as_ref().is_err_and(Error::is_transient);
        self.result = result;
        self.is_corrected = false;
    }

    fn finish(self) -> ItemAttempts {
        ItemAttempts { last: self.result, in_doubt: self.in_doubt }
    }
}

/// Gives a condition to each item whose late copy could do harm. The later items of that stream get it too,
/// so that they are refused with it, and keep their order.
///
/// A destructive item is for the stream that was looked up, unless an earlier item may have created another.
/// If none was found it is not sent, since a late copy would meet the next stream of the name.
fn add_conditions(
    entries: &mut [BatchEntry],
    looked_up: &HashMap<StreamName, Result<LogicalTime, Error>>,
) {
    let mut conditional = HashSet::new();
    let mut created = HashSet::new();
    for entry in entries.iter_mut().filter(|entry| entry.open && !entry.is_pinned) {
        let Item { name, op } = entry.item;
        let may_create = may_create(op);
        if may_create {
            created.insert(name.clone());
        }
        if may_create && is_idempotent(op) || is_stamped_append(op) || is_destructive(op) {
            conditional.insert(name.clone());
        }
        if !conditional.contains(name) {
            continue;
        }
        entry.is_pinned = is_destructive(op) && !created.contains(name);
        match looked_up.get(name) {
            Some(Ok(last_deletion)) => entry.last_deletion = Some(*last_deletion),
            Some(Err(error)) if entry.is_pinned => {
                entry.result = Err(error.clone());
                entry.open = false;
            }
            _ => entry.last_deletion = Some(LogicalTime::default()),
        }
    }
}

/// Whether the op closes, claims, configures, trims or deletes a stream or skips its numbers, and stores no record in it.
fn is_destructive(op: &Op) -> bool {
    match op {
        Op::Append(append) => append.bodies.is_empty(),
        op => op.logs_anonymously(),
    }
}

fn may_create(op: &Op) -> bool {
    matches!(op, Op::Create(_) | Op::Import(_) | Op::Append(Append { or_create: Some(_), .. }))
}

/// Whether the outcome shows that no attempt at a conditional append has been stored, or ever will be. An owner
/// recognizes a repeat before it tests the condition, and a stream's end never goes back.
fn settles_doubt(op: &Op, outcome: &Outcome) -> bool {
    if *outcome == Err(Refusal::KeyReused) {
        return true;
    }
    let Op::Append(Append { stamp: Some(_), if_next: Some(wanted), .. }) = op else { return false };
    match outcome {
        Err(Refusal::NotNext { next }) => next > wanted,
        outcome => matches!(outcome, Err(Refusal::Closed { .. })),
    }
}

fn is_stamped_append(op: &Op) -> bool {
    matches!(op, Op::Append(Append { stamp: Some(_), .. }))
}

/// Whether an op that may have been done can safely be sent again. By now its name may belong to a
/// later stream, which a second close, trim or delete would harm for good. Or the stream may have been
/// erased, and a second create would bring its records back.
fn is_idempotent(op: &Op) -> bool {
    match op {
        Op::Create(create) => create.bodies.is_empty(),
        Op::Import(_)
        | Op::Skip(_)
        | Op::FenceProducers(_)
        | Op::Read(_)
        | Op::Inspect
        | Op::LookUp
        | Op::LookUpName
        | Op::LookUpToReplace => true,
        // A claim without a condition could fence a later holder as a late copy.
        Op::Claim { if_epoch } => if_epoch.is_some(),
        Op::Append(append) => append.stamp.is_some(),
        Op::Trim { .. }
        | Op::Delete
        | Op::DeleteUnlessForked
        | Op::Replace(_)
        | Op::Annotate { .. }
        | Op::Configure(_)
        | Op::ConfigureOnly(..) => false,
    }
}

fn producer(op: &Op) -> Option<&ProducerId> {
    match op {
        Op::Append(Append { stamp: Some(stamp), .. }) if !stamp.is_key() => Some(&stamp.producer),
        _ => None,
    }
}

/// The streams that have a change in doubt, each with the producer of those changes, if all have the same.
/// Such a change may still be on its way, and would then be done after any that is sent now.
#[derive(Default)]
struct DoubtedChanges(HashMap<StreamName, Option<ProducerId>>);

impl DoubtedChanges {
    fn note(&mut self, entry: &BatchEntry) {
        if entry.in_doubt && entry.result.is_err() {
            let producer = producer(&entry.item.op).filter(|_| !self.would_overtake(entry.item));
            self.0.insert(entry.item.name.clone(), producer.cloned());
        }
    }

    /// Gives up on an item that comes after those noted, if it could be done before one of them.
    fn stop_overtaking(&self, entry: &mut BatchEntry) {
        entry.open &= !self.would_overtake(entry.item);
    }

    fn would_overtake(&self, Item { name, op }: &Item) -> bool {
        let is_held_in_order = |sole: &Option<_>| sole.is_some() && sole.as_ref() == producer(op);
        op.is_change() && !self.0.get(name).is_none_or(is_held_in_order)
    }
}

/// Gives up on the items that a retry could put after a later item of their stream, or before an earlier
/// one. One producer's appends cannot pass each other, as their counters hold them in order.
fn keep_order(entries: &mut [BatchEntry]) {
    if !entries.iter().any(|entry| entry.open) {
        return;
    }
    // For each stream with later items that may have been done: their producer, if all have the
    // same.
    let mut later = HashMap::new();
    for entry in entries.iter_mut().rev() {
        let Item { name, op } = entry.item;
        let producer = producer(op);
        let in_order = later.get(name).is_none_or(|&sole| producer.is_some() && sole == producer);
        entry.open &= in_order;
        if entry.in_doubt || entry.result.is_ok() {
            later.insert(name, producer.filter(|_| in_order));
        }
    }
    let mut doubted = DoubtedChanges::default();
    for entry in entries {
        doubted.stop_overtaking(entry);
        doubted.note(entry);
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::stream::{Create, Expiry, Stamp};
    use freshet_core::{Bodies, Seq};

    use freshet_core::stream::Shortage;

    use super::*;

    fn append(name: &str, counter: Option<u64>) -> Item {
        let producer = ProducerId::new("p").unwrap();
        let stamp = counter.map(|counter| Stamp { producer, epoch: 0, counter });
        let append = Append { bodies: Bodies::one(b"x").unwrap(), stamp, ..Append::default() };
        Item { name: StreamName::new(name).unwrap(), op: Op::Append(append) }
    }

    fn retried<const N: usize>(attempt: [(Item, Outcome); N]) -> [bool; N] {
        let attempt = attempt.map(|(item, outcome)| (item.into(), outcome));
        let mut entries = attempt.each_ref().map(|(item, outcome)| {
            let mut entry = BatchEntry::new(item);
            entry.answer(outcome.clone());
            entry
        });
        keep_order(&mut entries);
        entries.map(|entry| entry.open)
    }

    #[test]
    fn an_append_in_doubt_is_retried_only_with_a_stamp() {
        let doubted = |name, counter| (append(name, counter), Err(Refusal::Unknown));
        let attempt = [doubted("a", None), doubted("b", Some(0)), doubted("b", Some(1))];
        assert_eq!(retried(attempt), [false, true, true]);
    }

    #[test]
    fn an_ending_in_doubt_is_not_retried_on_what_may_be_a_later_stream() {
        let close = Op::Append(Append { close: true, ..Append::default() });
        for op in [Op::Delete, Op::Trim { before: Seq(1) }, close] {
            let item = Item { op, ..append("a", None) };
            assert_eq!(retried([(item.clone(), Err(Refusal::Unknown))]), [false]);
            assert_eq!(retried([(item, Err(Refusal::Unavailable))]), [true]);
        }
    }

    #[test]
    fn an_item_is_not_retried_after_a_later_one_of_its_stream_was_done() {
        let refused = |name| (append(name, None), Err(Refusal::Overloaded(Shortage::Cpu)));
        let deleted = (Item { op: Op::Delete, ..append("a", None) }, Ok(Answer::Deleted));
        let attempt = [refused("a"), refused("b"), deleted, refused("b"), refused("a")];
        assert_eq!(retried(attempt), [false, true, false, true, true]);
    }

    #[test]
    fn no_retry_overtakes_a_change_in_doubt() {
        let doubted = |name, counter| (append(name, counter), Err(Refusal::Unknown));
        let refused = |item| (item, Err(Refusal::Unavailable));
        let attempt = [
            doubted("a", None),
            doubted("a", Some(0)),
            refused(Item { op: Op::Inspect, ..append("a", None) }),
            doubted("b", Some(0)),
            refused(append("b", Some(1))),
            refused(append("b", None)),
        ];
        assert_eq!(retried(attempt), [false, false, true, true, true, false]);
    }

    #[test]
    fn a_refused_retry_does_not_end_a_doubt() {
        let item = append("a", Some(0)).into();
        for refusal in [
            Refusal::Unavailable,
            Refusal::Damaged(String::new()),
            Refusal::StoreFull,
            Refusal::StaleProducer { epoch: 1 },
            Refusal::NotFound,
        ] {
            let mut entry = BatchEntry::new(&item);
            entry.answer(Err(Refusal::Unknown));
            entry.answer(Err(refusal));
            assert_eq!(entry.finish().result(), Err(Error::UNKNOWN));
        }
    }

    #[test]
    fn an_append_in_doubt_is_not_retried_on_a_later_stream() {
        let item = append("a", Some(0)).into();
        let mut entry = BatchEntry::new(&item);
        entry.answer(Err(Refusal::Unknown));
        entry.answer(Err(Refusal::DeletedSince { last_deletion: LogicalTime::default() }));
        assert!(!entry.open);
        assert_eq!(entry.finish().result(), Err(Error::UNKNOWN));
    }

    #[test]
    fn no_retry_can_create_a_stream_with_records_that_may_have_been_erased() {
        let plain = append("a", Some(0));
        let Op::Append(append) = plain.op.clone() else { panic!("an append") };
        let create = Op::Create(Create { bodies: append.bodies.clone(), ..Create::default() });
        assert_eq!(
            retried([(Item { op: create, ..plain.clone() }, Err(Refusal::Unknown))]),
            [false]
        );

        let op = Op::Append(Append { or_create: Some(Expiry::Never), ..append });
        let creating = Item { op, ..plain.clone() }.into();
        let mut entry = BatchEntry::new(&creating);
        add_conditions(std::slice::from_mut(&mut entry), &HashMap::new());
        entry.answer(Err(Refusal::Unknown));
        let last_deletion = LogicalTime::parse("3.7").unwrap();
        assert_eq!(
            (entry.open, entry.attempt().last_deletion),
            (true, Some(LogicalTime::default()))
        );
        entry.answer(Err(Refusal::DeletedSince { last_deletion }));
        assert!(!entry.open);
        assert_eq!(entry.finish().result(), Err(Error::UNKNOWN));
    }

    #[test]
    fn a_conditional_append_in_doubt_learns_that_it_failed_only_if_it_can_never_be_stored() {
        let Item { name, op: Op::Append(append) } = append("a", Some(0)) else { panic!() };
        let item = Item { name, op: Op::Append(Append { if_next: Some(Seq(5)), ..append }) }.into();
        for (refusal, is_settled) in [
            (Refusal::NotNext { next: Seq(6) }, true),
            (Refusal::Closed { next: Seq(5) }, true),
            (Refusal::NotNext { next: Seq(4) }, false),
            (Refusal::StaleProducer { epoch: 1 }, false),
            (Refusal::NotFound, false),
        ] {
            let mut entry = BatchEntry::new(&item);
            entry.answer(Err(Refusal::Unknown));
            entry.answer(Err(refusal.clone()));
            let expected = if is_settled { refusal } else { Refusal::Unknown };
            assert_eq!(entry.finish().result(), Err(expected.into()));
        }
    }
}
