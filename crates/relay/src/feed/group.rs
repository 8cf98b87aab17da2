//! A worker's commit: appends it to its group's stream, and works out the group's state from that stream.
//! A request for the group's status does only the second, and one about its parked changes may do both.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, cost};
use freshet_core::cluster::ClusterVersion;
use freshet_core::feed::{
    Assignment, CommitRequest, FailedChange, FeedError, FeedQuery, FeedSigner, FeedStart, Group,
    GroupName, GroupRecord, GroupStatus, ParkedChange, Parking, ParkingEvent, ParkingRequest,
    PositionInHistory, WorkerCommit,
};
use freshet_core::stream::{
    Answer, Append, Chunk, ContentType, Create, Op, Outcome, Read, Refusal, Settings, Shortage,
    Start, Terms,
};
use freshet_core::timing::{DEFAULT_WORKER_LEASE_S, MAX_WORKER_LEASE_S};
use freshet_core::{Bodies, HashRange, Offset, Seq, Span, StreamId, Timestamp};
use freshet_membership::timing::relay::GROUP_LAG_REFRESH_INTERVAL;
use freshet_peer::admission::{NORMAL, Requester};
use freshet_peer::wire::CallKind;

use super::client::FeedClient;
use super::reader::Feed;

const MEDIA_TYPE: &str = "application/vnd.freshet.feed-group";
/// The commit whose record's number is a multiple of this has a snapshot written, and the stream trimmed.
/// So has any commit that finds twice as many records, or that does not get as far as counting them.
const SNAPSHOT_EVERY: u64 = 64;
/// The most groups of which one node writes snapshots at a time.
const MAX_SNAPSHOT_TASKS: usize = 256;
/// The most that is read of a stream without a snapshot to build on, or of records that no node wrote.
const MAX_UNUSABLE_BYTES: usize = 8 << 20;
/// The least that a stored record takes besides its body.
const FRAMING_BYTES: usize = 2;
/// The records that are checked or applied in one turn on the CPU. A group's stream has fewer, unless a
/// client has appended to it directly.
const RECORDS_PER_TURN: usize = 256;
/// About how many times larger a record's position and names are when decoded.
const DECODED_GROWTH: usize = 4;

/// The stream of a group.
struct GroupStream<'a> {
    client: &'a Arc<FeedClient>,
    requester: Requester,
    name: &'a GroupName,
    signer: FeedSigner<'a>,
}

/// A group's state, as its stream had it.
struct GroupState {
    group: Group,
    /// The records that were read. The state includes all of them.
    records: Range<Seq>,
    /// The end of those records. No later stream of the group's name accepts it.
    end: Offset,
}

/// Starts a task that writes a snapshot if one is due, when this is dropped and `is_armed`. So a worker
/// that hangs up, or a commit that fails, cannot leave the stream to grow.
struct SnapshotTrigger<'a> {
    stream: &'a GroupStream<'a>,
    is_armed: bool,
}

impl Drop for SnapshotTrigger<'_> {
    fn drop(&mut self) {
        if self.is_armed {
            self.stream.start_snapshot();
        }
    }
}

pub async fn commit(
    client: &Arc<FeedClient>,
    requester: Requester,
    request: &CommitRequest,
) -> Result<Assignment, FeedError> {
    let name = GroupName { group: request.group.clone(), prefix: request.prefix.clone() };
    let stream = GroupStream::new(client, requester, &name);
    let signer = stream.signer;
    let records = check(client, requester, request, signer).await?;
    let mut group = stream.change(&records, Some(&request.from)).await?;
    // A worker that has gone on with its share is past all of its round.
    if let [GroupRecord::Commit(WorkerCommit { generation: Some(round), position: Some(_), .. })] =
        records[..]
        && group.parking.is_in_round(round)
    {
        group =
            stream.change(&[GroupRecord::Parking(ParkingEvent::RoundDone(round))], None).await?;
    }
    let workers = group.workers();
    let rebalance = group.is_rebalance_due(&request.worker);
    let (generation, position) = match group.assignment(&request.worker) {
        Some(assignment) => assignment,
        None if request.leave => (0, None),
        None if workers >= Group::MAX_WORKERS => return Err(FeedError::GroupFull),
        // The lease has run out already.
        None => return Err(Refusal::Unavailable.into()),
    };
    let share = position.map(|it| signer.write_position(&it));
    let position = match group.parking.round(generation) {
        Some(round) => {
            let share = share.filter(|_| client.context.map().version() >= ClusterVersion::V4);
            Some(signer.write_retry_position(&round, share.as_deref()))
        }
        None => share,
    };
    Ok(Assignment { generation, position, workers, rebalance })
}

/// Parks a change, retries or drops some, or only lists them. It may be repeated.
pub async fn parking(
    client: &Arc<FeedClient>,
    requester: Requester,
    request: ParkingRequest,
) -> Result<Vec<ParkedChange>, FeedError> {
    let is_change = request.is_change();
    let ParkingRequest { group, prefix, mut park, retry, drop } = request;
    let name = GroupName { group, prefix };
    let stream = GroupStream::new(client, requester, &name);
    if !is_change {
        return Ok(stream.read().await?.group.parking.changes().cloned().collect());
    }
    if retry.len().max(drop.len()) > Parking::MAX_CHANGES {
        return Err(FeedError::BadParking);
    }
    let mut events = Vec::new();
    events.extend((!drop.is_empty()).then_some(ParkingEvent::Drop(drop)));
    events.extend((!retry.is_empty()).then_some(ParkingEvent::Retry(retry)));
    if let Some(change) = &mut park {
        let is_of_group = change.stream.as_str().starts_with(&name.prefix);
        let id = StreamId::parse(&change.id).filter(|_| is_of_group && change.first <= change.next);
        change.id = id.ok_or(FeedError::BadParking)?.to_string();
        change.reason.truncate(change.reason.floor_char_boundary(FailedChange::MAX_REASON_BYTES));
        let is_finalised = client.context.map().version() >= ClusterVersion::V4;
        let event = if is_finalised { ParkingEvent::ParkBesideRetries } else { ParkingEvent::Park };
        events.push(event(change.clone(), client.context.hash(&change.stream)));
    }
    let records = Vec::from_iter(events.into_iter().map(GroupRecord::Parking));
    let Group { parking, .. } = stream.change(&records, None).await?;
    let Some(change) = park else { return Ok(parking.changes().cloned().collect()) };
    // The worker commits the change next, so only the sight of it among the parked ones is a success.
    match parking.including(&change) {
        Some(parked) => Ok(vec![parked.clone()]),
        None if parking.has_room_for(&change) => Err(Refusal::Unavailable.into()),
        None => Err(FeedError::ParkingFull),
    }
}

pub async fn group_status(
    client: &Arc<FeedClient>,
    requester: Requester,
    name: &GroupName,
) -> Result<GroupStatus, FeedError> {
    let stream = GroupStream::new(client, requester, name);
    let GroupState { group, .. } = stream.read().await?;
    stream.note_lag(&group);
    Ok(group.status(client.context.host.wall(), |it| stream.signer.write_position(it)))
}

/// Reads the groups of which this node has heard nothing lately, until none is left. Their workers may
/// have moved to other nodes or died, or the group may have been deleted.
async fn refresh_lags(client: Arc<FeedClient>) {
    let host = &client.context.host;
    loop {
        let since = host.now();
        host.sleep(GROUP_LAG_REFRESH_INTERVAL).await;
        let unread = client.lags.lock().unread_since(since);
        for (tenant, name) in unread {
            let stream = GroupStream::new(&client, tenant.into(), &name);
            match stream.read().await {
                Ok(GroupState { group, .. }) => stream.note_lag(&group),
                Err(
                    FeedError::NotThisGroup | FeedError::Refused(Refusal::NotFound | Refusal::Gone),
                ) => {
                    client.lags.lock().forget(&name);
                }
                Err(_) => {}
            }
        }
        let mut lags = client.lags.lock();
        if lags.is_empty() {
            lags.is_refreshed = false;
            return;
        }
    }
}

/// The records that a commit appends.
async fn check(
    client: &FeedClient,
    requester: Requester,
    request: &CommitRequest,
    signer: FeedSigner<'_>,
) -> Result<Vec<GroupRecord>, FeedError> {
    let lease_s = request.lease.unwrap_or(DEFAULT_WORKER_LEASE_S);
    if !(1..=Group::MAX_NAME_BYTES).contains(&request.worker.len())
        || !(1..=MAX_WORKER_LEASE_S).contains(&lease_s)
    {
        return Err(FeedError::BadWorker);
    }
    let read = |text| signer.read_position(text).ok_or(FeedError::BadPosition);
    let retries_left = request.position.as_deref().and_then(|it| signer.read_retry_position(it));
    let position = request.position.as_deref().filter(|_| retries_left.is_none());
    let position = position.map(read).transpose()?;
    if let Some(PositionInHistory { history, .. }) = &position {
        client.check_history(requester, history).await?;
    }
    let commit = GroupRecord::Commit(WorkerCommit {
        worker: request.worker.clone(),
        generation: request.generation,
        position: position.map(|it| it.position),
        lease_s,
        is_busy: request.busy,
        is_leaving: request.leave,
        counter: request.counter,
    });
    let round =
        request.generation.filter(|_| retries_left.is_some_and(|(left, _)| left.0.is_empty()));
    let done = round.map(|generation| GroupRecord::Parking(ParkingEvent::RoundDone(generation)));
    Ok(done.into_iter().chain([commit]).collect())
}

fn content_type() -> ContentType {
    ContentType::new(MEDIA_TYPE).expect("the media type is valid")
}

impl<'a> GroupStream<'a> {
    fn new(client: &'a Arc<FeedClient>, requester: Requester, name: &'a GroupName) -> Self {
        let signer = client.signer(&name.prefix);
        Self { client, requester, name, signer }
    }

    fn note_lag(&self, group: &Group) {
        let host = &self.client.context.host;
        let reached = group.reached().unwrap_or(host.wall());
        let mut lags = self.client.lags.lock();
        lags.note(self.requester.tenant, self.name, reached, host.now());
        if !std::mem::replace(&mut lags.is_refreshed, true) {
            host.detach(refresh_lags(self.client.clone()));
        }
    }

    /// Appends the records, and gives the group's state after them. A missing group is created if it has a `start`.
    async fn change(
        &self,
        records: &[GroupRecord],
        start: Option<&FeedStart>,
    ) -> Result<Group, FeedError> {
        let mut trigger = SnapshotTrigger { stream: self, is_armed: true };
        let appended = match (self.append(records, Terms::default()).await, start) {
            (Err(FeedError::Refused(Refusal::NotFound)), Some(start)) => {
                self.create(start).await?;
                self.append(records, Terms::default()).await?
            }
            (appended, _) => appended?,
        };
        let GroupState { group, records, .. } = self.read_after_append().await?;
        self.note_lag(&group);
        trigger.is_armed = appended.start.0.next_multiple_of(SNAPSHOT_EVERY) < appended.end.0
            || records.end - records.start >= 2 * SNAPSHOT_EVERY;
        Ok(group)
    }

    /// Starts a task for [`Self::snapshot_if_due`], unless this node is running one for the group. If
    /// that fails, a later commit starts another.
    fn start_snapshot(&self) {
        let mut groups = self.client.snapshotting.lock();
        if groups.len() >= MAX_SNAPSHOT_TASKS || !groups.insert(self.name.group.clone()) {
            return;
        }
        drop(groups);
        let client = self.client.clone();
        let requester = self.requester.tenant.into();
        let name = self.name.clone();
        self.client.context.host.detach(async move {
            let _ = GroupStream::new(&client, requester, &name).snapshot_if_due().await;
            client.snapshotting.lock().remove(&name.group);
        });
    }

    /// Writes a snapshot and trims the stream, unless another node has lately done so. Both changes name the
    /// stream that has been read, since the group may have been deleted and created again meanwhile.
    async fn snapshot_if_due(&self) -> Result<(), FeedError> {
        let GroupState { group, records, end } = self.read().await?;
        if records.end - records.start >= SNAPSHOT_EVERY / 2 {
            let terms = Terms::requiring(Some(end));
            self.append(&[GroupRecord::snapshot(end.seq, group)], terms.clone()).await?;
            self.call_conditional(Op::Trim { before: end.seq }, terms).await?;
        }
        Ok(())
    }

    async fn call(&self, op: Op) -> Outcome {
        self.call_conditional(op, Terms::default()).await
    }

    async fn call_conditional(&self, op: Op, terms: Terms) -> Outcome {
        let name = self.name.group.clone();
        self.client.calls.submit_conditional(self.requester, name, CallKind::Do(op), terms).await
    }

    fn bodies(&self, records: &[GroupRecord]) -> Result<Bodies, FeedError> {
        let signed = Vec::from_iter(records.iter().map(|record| self.signer.write_record(record)));
        Bodies::new(&signed).map_err(|_| FeedError::GroupFull)
    }

    /// Creates the stream with its first snapshot, unless another worker has just done so.
    async fn create(&self, from: &FeedStart) -> Result<(), FeedError> {
        let query = FeedQuery { prefix: self.name.prefix.clone(), with_records: false };
        let position =
            Feed::open(self.client.clone(), self.requester, query, from.clone()).await?.summary();
        if position.hashes() != HashRange::ALL {
            return Err(FeedError::BadPosition);
        }
        // Small enough to stay exact as a number in JSON.
        let group = Group::new(position, self.client.context.host.random() >> 24);
        let create = Create {
            settings: Settings { content_type: content_type(), ..Settings::default() },
            bodies: self.bodies(&[GroupRecord::snapshot(Seq(0), group)])?,
            closed: false,
        };
        match self.call(Op::Create(create)).await {
            Ok(_) | Err(Refusal::Exists) => Ok(()),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Returns the records' numbers.
    async fn append(&self, records: &[GroupRecord], terms: Terms) -> Result<Range<Seq>, FeedError> {
        let bodies = self.bodies(records)?;
        let append = Append { content_type: content_type(), bodies, ..Append::default() };
        let mut outcome = self.call_conditional(Op::Append(append.clone()), terms.clone()).await;
        // A salvage that loses the stream's creation gives it the default type. Its signed snapshot
        // still shows that it is this group's.
        let content_type = ContentType::default();
        if outcome == Err(Refusal::WrongContentType { expected: content_type.clone() }) {
            self.read_after_append().await?;
            outcome =
                self.call_conditional(Op::Append(Append { content_type, ..append }), terms).await;
        }
        match outcome {
            Ok(Answer::Appended(ack)) => Ok(ack.records.ok_or(Refusal::Unavailable)?),
            Ok(_) => unreachable!("an append is answered with its acknowledgement"),
            Err(Refusal::WrongContentType { .. } | Refusal::Closed { .. } | Refusal::Gone) => {
                Err(FeedError::NotThisGroup)
            }
            // A commit may be applied twice.
            Err(Refusal::Unknown) => Err(Refusal::Unavailable.into()),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Like [`Self::read`], for a commit. If the stream has been deleted meanwhile, its retry creates another.
    async fn read_after_append(&self) -> Result<GroupState, FeedError> {
        match self.read().await {
            Err(FeedError::Refused(Refusal::NotFound)) => Err(Refusal::Unavailable.into()),
            state => state,
        }
    }

    /// Reads the stream. The commits of a long one are folded into the snapshot a chunk at a time.
    /// All chunks are of one stream: if that is deleted meanwhile, the group is not found.
    async fn read(&self) -> Result<GroupState, FeedError> {
        let mut commits = Vec::<(Seq, Timestamp, GroupRecord)>::new();
        let mut snapshot = None::<(Seq, Group)>;
        let mut from = Start::Oldest;
        let mut stream = None;
        let mut start = None;
        let mut unfolded_bytes = 0;
        let mut foreign_bytes = 0;
        let mut records = 0;
        let mut memory = Vec::new();
        let (start, end) = loop {
            let chunk = match self.call(Op::Read(Read { from, stream, paging: None })).await {
                Ok(Answer::Read(chunk)) => chunk,
                Ok(_) => unreachable!("a read is answered with a chunk"),
                // A later snapshot has been written, which makes up for the trimmed records.
                Err(Refusal::Trimmed { .. }) => {
                    from = Start::Oldest;
                    start = None;
                    continue;
                }
                // Without those commits the position is older, so changes are only given again.
                Err(Refusal::Lost { next, .. }) => {
                    from = Start::At(next);
                    continue;
                }
                Err(refusal) => return Err(refusal.into()),
            };
            stream = Some(chunk.info.id);
            memory.push(self.reserve_for(&chunk)?);
            let first = *start.get_or_insert(chunk.start);
            for span in &chunk.spans {
                unfolded_bytes += span.bytes();
                for (body, number) in span.bodies.iter().zip(span.first.0..) {
                    self.take_turn(&mut records).await;
                    match self.signer.read_record(body).map(GroupRecord::unpacked) {
                        Some(GroupRecord::Snapshot { end, group })
                            if snapshot.as_ref().is_none_or(|(latest, _)| *latest < end) =>
                        {
                            snapshot = Some((end, group));
                        }
                        Some(GroupRecord::Snapshot { .. }) => {}
                        Some(record) => commits.push((Seq(number), span.timestamp, record)),
                        None => foreign_bytes += FRAMING_BYTES + body.len(),
                    }
                }
            }
            if chunk.is_up_to_date() {
                break (first, chunk.info.offset(chunk.end()));
            }
            // A snapshot that was written late may end before the records that are left.
            if let Some((end, group)) = snapshot.as_mut().filter(|(end, _)| *end >= first) {
                self.fold(group, *end, std::mem::take(&mut commits), &mut records).await;
                *end = chunk.end();
                memory.clear();
                unfolded_bytes = 0;
            }
            if unfolded_bytes.max(foreign_bytes) > MAX_UNUSABLE_BYTES {
                return Err(FeedError::NotThisGroup);
            }
            from = Start::At(chunk.end());
        };
        let (snapshot_end, mut group) = snapshot.ok_or(FeedError::NotThisGroup)?;
        self.fold(&mut group, snapshot_end, commits, &mut records).await;
        Ok(GroupState { group, records: start..end.seq, end })
    }

    /// Applies the commits and parkings from the number `from` on, and counts them among the `records`.
    async fn fold(
        &self,
        group: &mut Group,
        from: Seq,
        commits: Vec<(Seq, Timestamp, GroupRecord)>,
        records: &mut usize,
    ) {
        for (number, time, record) in commits.into_iter().filter(|(number, ..)| *number >= from) {
            self.take_turn(records).await;
            match record {
                GroupRecord::Commit(commit) => group.apply(&commit, time),
                GroupRecord::Parking(event) => group.parking.apply(event, number, time),
                GroupRecord::Snapshot { .. } | GroupRecord::SnapshotWithParking { .. } => {}
            }
        }
    }

    /// Takes the memory for a chunk's records, once they are decoded.
    fn reserve_for(&self, chunk: &Chunk) -> Result<MemoryPermit, Refusal> {
        let records = (chunk.end() - chunk.start) as usize;
        let bytes = records * size_of::<(Seq, Timestamp, GroupRecord)>()
            + DECODED_GROWTH * chunk.spans.iter().map(Span::bytes).sum::<usize>();
        let memory = self.client.calls.memory().try_take(self.requester.tenant, bytes, NORMAL);
        memory.ok_or(Refusal::Overloaded(Shortage::Memory))
    }

    /// Counts one more of the `records` that have been worked on, and waits for CPU after each turn.
    async fn take_turn(&self, records: &mut usize) {
        *records += 1;
        if records.is_multiple_of(RECORDS_PER_TURN) {
            let Requester { tenant, patience, .. } = self.requester;
            let scheduler = &self.client.context.admission.scheduler;
            scheduler.acquire_cpu(tenant, patience, cost::LISTING).await;
        }
    }
}
