//! Changing a stream's expiry and retention.

use super::{
    Answer, Change, Cohorts, Configure, Context, Decision, Expiry, Info, Reconfiguration, Refusal,
    Retention, Settings, StreamHead, TailState,
};

fn changed(settings: &Settings, change: Configure) -> Result<Settings, Refusal> {
    let seconds = change.retention.unwrap_or(settings.retention.map(Retention::seconds));
    let keep_last = change.keep_last.or(settings.retention.map(Retention::keep_last));
    if seconds.is_none() && change.keep_last > Some(0) {
        return Err(Refusal::NoRetention);
    }
    let retention = seconds.map(|it| Retention::from(it).keeping_last(keep_last.unwrap_or(0)));
    Ok(Settings { expiry: change.expiry.unwrap_or(settings.expiry), retention, ..settings.clone() })
}

/// The new retention, if the `change` shortens one under which the stream has records. The owner must then look up
/// their [ages](Context::ages) before it decides the change.
pub fn shortened_retention(head: &StreamHead, change: &Configure) -> Option<Retention> {
    let (old, new) = (head.settings()?.retention?, change.retention??);
    (new < old.seconds() && head.first < head.next).then(|| new.into())
}

pub(super) fn configure(
    head: &StreamHead,
    info: Info,
    change: Configure,
    context: &Context,
) -> Result<Decision, Refusal> {
    if change.stream.is_some_and(|id| id != info.id) {
        return Err(Refusal::NotFound);
    }
    let settings = changed(&info.settings, change)?;
    if settings == info.settings {
        return Ok(Decision::Answer(Ok(Answer::Found(info))));
    }
    let is_pinned = change.stream.is_some() || context.last_deletion.is_some();
    if !is_pinned && shortens(&info.settings, &settings) {
        return Err(Refusal::Unpinned { id: info.id });
    }
    let at = context.timestamp(head);
    let cohorts =
        match (info.settings.retention, settings.retention.filter(|_| head.first < head.next)) {
            (_, None) => Cohorts::default(),
            (None, Some(new)) => Cohorts::one(head.first, at, new),
            (Some(old), Some(new)) => head.cohorts.rescheduled(
                head.first..head.next,
                context.trusted_ages(),
                old,
                new,
                at,
            ),
        };
    // Nobody has tracked the readers of a stream without a TTL, so what its head says of them is void.
    let tailed = if head.ttl().is_none() { TailState::Until(at) } else { TailState::No };
    let logged = Reconfiguration { settings: settings.clone(), cohorts, tailed, at };
    let (id, answer) = (info.id, Answer::Found(Info { settings, ..info }));
    Ok(Decision::Log(id, Change::Configure(Box::new(logged)), answer))
}

/// Whether the `new` settings may remove something sooner than the `old` would.
fn shortens(old: &Settings, new: &Settings) -> bool {
    let expires_sooner = match (old.expiry, new.expiry) {
        (_, Expiry::Never) => false,
        (Expiry::Idle { seconds: old }, Expiry::Idle { seconds: new }) => new < old,
        (Expiry::At(old), Expiry::At(new)) => new < old,
        _ => true,
    };
    let keeps_as_much = |old: Retention, new: Retention| {
        old.seconds() <= new.seconds() && old.keep_last() <= new.keep_last()
    };
    expires_sooner
        || new.retention.is_some_and(|new| old.retention.is_none_or(|old| !keeps_as_much(old, new)))
}
