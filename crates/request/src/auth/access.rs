//! Authorization: what one request may do to which streams, and for how long.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use aws_lc_rs::digest::{self, SHA256};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshet_admission::Tenant;
use freshet_core::stream::{
    Annotate, Append, Expiry, OffsetTerm, Op, ProducerId, Retention, Settings, Terms,
};
use freshet_core::{StreamName, batch, erasure_log};
use freshet_door::framing::{Name, ResponseHead};
use futures::{StreamExt, stream};
use http::StatusCode;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::clock::TokenClock;
use super::grant::{Permissions, Right};
use super::keys::VerifyingKey;
use crate::error::ApiError;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::tenancy::{Account, Principal, RevocationWatch, Tenants};

pub const SUBSCRIPTION_PREFIX: &str = StreamName::SUBSCRIPTION_PREFIX;

/// What a token allows, once its signature has been checked.
pub(super) struct VerifiedToken {
    /// It is 0 if the token does not say, so that every revocation of its subject covers it.
    pub issued_unix_s: u64,
    pub expires_unix_s: u64,
    /// It is empty if the token has none.
    pub subject: Box<str>,
    pub permissions: Permissions,
    pub tenant: Tenant,
    /// `None` unless the node counts and limits what subjects use.
    pub account: Option<Arc<Account>>,
    pub tenants: Arc<Tenants>,
    pub revocations: RevocationWatch,
    pub key: Arc<VerifyingKey>,
    pub clock: Arc<TokenClock>,
}

impl VerifiedToken {
    #[cfg(test)]
    pub fn for_tests(key: Arc<VerifyingKey>, tenant: Tenant, expires: Duration) -> Arc<Self> {
        static TENANTS: std::sync::LazyLock<Arc<Tenants>> =
            std::sync::LazyLock::new(|| Tenants::new(false).into());
        Arc::new(Self {
            issued_unix_s: 0,
            expires_unix_s: expires.as_secs(),
            subject: "".into(),
            permissions: Permissions::default(),
            tenant,
            account: None,
            revocations: TENANTS.watch_revocations(""),
            tenants: TENANTS.clone(),
            key,
            clock: Arc::default(),
        })
    }

    fn check_unrevoked(&self) -> Result<(), &'static str> {
        self.revocations.check(|| self.tenants.check_token(&self.subject, self.issued_unix_s))
    }

    /// The time until the token expires, or a message for the client if it is no longer valid.
    pub fn time_left_at(&self, now: Duration) -> Result<Duration, &'static str> {
        self.check_unrevoked()?;
        match Duration::from_secs(self.expires_unix_s).checked_sub(now) {
            _ if self.key.is_retired() => Err("the token's key was retired; get a new token"),
            left => left.ok_or("the token has expired; get a new one"),
        }
    }
}

/// A token as one connection presented it, with the result of verifying it.
///
/// The connection's requests clone this and not the [`VerifiedToken`], so they share no reference
/// count with other cores. It holds a secret, and so does not implement `Debug`.
pub(super) struct PresentedToken {
    pub token: Box<[u8]>,
    pub verified: Arc<VerifiedToken>,
    /// The retirement of the token's key. The first live read makes it.
    key_retirement: OnceLock<CancellationToken>,
}

impl PresentedToken {
    pub fn new(token: &[u8], verified: Arc<VerifiedToken>) -> Self {
        Self { token: token.into(), verified, key_retirement: OnceLock::new() }
    }

    pub fn time_left(&self) -> Result<Duration, ApiError> {
        self.verified.time_left_at(self.verified.clock.latest()).map_err(ApiError::unauthorized)
    }

    /// Resolves when the token is no longer valid. A quiet reader is woken only for that. The token
    /// is also checked at every poll, so a reader gets no record after the clock has jumped past its
    /// expiry.
    async fn invalidated(self: Arc<Self>) -> ApiError {
        let retirement = self.key_retirement.get_or_init(|| self.verified.key.retirement());
        loop {
            let revocation = self.verified.revocations.next_change();
            let left = match self.time_left() {
                Ok(left) => left,
                Err(error) => return error,
            };
            let check =
                |_: &mut Context| self.time_left().map_or(Poll::Ready(()), |_| Poll::Pending);
            tokio::select! {
                biased;
                () = poll_fn(check) => {}
                () = retirement.cancelled() => {}
                () = revocation => {}
                () = sleep(left) => {}
            }
        }
    }
}

/// Whether the frame is an empty line, or the binary form of that.
fn is_keep_alive(frame: &[u8]) -> bool {
    [&b"\n"[..], &batch::KEEP_ALIVE].contains(&frame)
}

/// No token may do more to the erasure log than read it or trim it. A restore notices a trim, but would take a
/// log that was deleted, or has expired, for that of a cluster which has erased nothing.
fn erasure_log_is_kept() -> ApiError {
    let why = "keeps restores from bringing back what was erased; it can only be read or trimmed";
    ApiError::new(StatusCode::FORBIDDEN, format_args!("{} {why}", erasure_log::NAME))
}

/// The permissions of one request. It is cheap to clone. Each `may_…` method fails with a 403 that
/// says which permission is missing.
#[derive(Clone)]
pub struct Access(pub(super) Option<Arc<PresentedToken>>);

impl Access {
    /// The permissions of every request when authentication is off.
    pub const EVERYTHING: Self = Self(None);

    pub fn has_token(&self) -> bool {
        self.0.is_some()
    }

    /// The account of the token's subject, if its use is to be counted and limited.
    pub fn account(&self) -> Option<&Arc<Account>> {
        self.0.as_ref()?.verified.account.as_ref()
    }

    /// Who the token is from, for work that goes on after the request. `None` if there is no token.
    pub fn principal(&self) -> Option<Principal> {
        let VerifiedToken { subject, issued_unix_s, key, .. } = &*self.0.as_ref()?.verified;
        Some(Principal {
            subject: subject.to_string(),
            issued_unix_s: *issued_unix_s,
            own_key: key.own_thumbprint.clone(),
            is_of_provider: key.own_thumbprint.is_none(),
        })
    }

    pub fn may(&self, right: Right, name: &StreamName) -> Result<(), ApiError> {
        if right != Right::Read && name.as_str().starts_with(StreamName::SYSTEM_PREFIX) {
            let what = format_args!("use the admin port, since {name} is the cluster's own");
            self.require(|rights| rights.admin, what)?;
            if right != Right::Trim && name.as_str() == erasure_log::NAME {
                return Err(erasure_log_is_kept());
            }
        }
        if right == Right::Read {
            self.may_read_states_under(name.as_str())?;
        }
        self.require(|rights| rights.allow(right, name), format_args!("{right} {name}"))
    }

    /// Requires the rights for a feed with the records of every stream that begins with `prefix`.
    pub fn may_read_records_under(&self, prefix: &str) -> Result<(), ApiError> {
        let covers_states = SUBSCRIPTION_PREFIX.starts_with(prefix);
        self.may_read_states_under(if covers_states { SUBSCRIPTION_PREFIX } else { prefix })?;
        self.may_list(prefix)
    }

    /// A subscription's stream tells of other streams, so a right on its own name does not suffice.
    fn may_read_states_under(&self, prefix: &str) -> Result<(), ApiError> {
        if !prefix.starts_with(SUBSCRIPTION_PREFIX) {
            return Ok(());
        }
        let what = format_args!("use the admin port, since {prefix} is the cluster's own");
        self.may_list("").or_else(|_| self.require(|rights| rights.admin, what))
    }

    /// Requires a right on the name of a subscription's stream. That takes no admin, unlike a change
    /// of the stream itself.
    pub fn may_use_subscription(&self, right: Right, name: &StreamName) -> Result<(), ApiError> {
        self.require(|rights| rights.allow(right, name), format_args!("{right} {name}"))
    }

    pub fn may_perform(&self, name: &StreamName, op: &Op) -> Result<(), ApiError> {
        let may_remove =
            || [Right::Trim, Right::Delete].iter().any(|&it| self.may(it, name).is_ok());
        if matches!(op, Op::LookUp) && may_remove() {
            return Ok(());
        }
        // A fork that names its name's last deletion cannot undo a later one, however often it is resent.
        if matches!(op, Op::LookUpName) && self.may(Right::Fork, name).is_ok() {
            return Ok(());
        }
        self.may(Right::needed_for(op), name)?;
        match op {
            Op::Create(create) => self.may_create_with(name, &create.settings),
            Op::Append(append) | Op::Import(append) => self.may_append_with(name, append),
            Op::Configure(_) | Op::ConfigureOnly(..) if name.as_str() == erasure_log::NAME => {
                Err(erasure_log_is_kept())
            }
            Op::Configure(change) | Op::ConfigureOnly(_, change) => {
                self.may_limit_life(name, change.expiry.unwrap_or_default(), None)
            }
            Op::FenceProducers(_) => self.may_fence_saved_producers(name),
            Op::Replace(append) => {
                self.may(Right::Append, name).and(self.may_append_with(name, append))
            }
            _ => Ok(()),
        }
    }

    /// Requires the rights for the settings of a new stream.
    pub fn may_create_with(&self, name: &StreamName, settings: &Settings) -> Result<(), ApiError> {
        self.may_limit_life(name, settings.expiry, settings.retention)
    }

    /// Requires the rights for all that an append may do besides appending.
    pub fn may_append_with(&self, name: &StreamName, append: &Append) -> Result<(), ApiError> {
        if append.trim {
            self.may(Right::Trim, name)?;
        }
        // Any other right would move the producer into the subject's namespace, where no claim fences it.
        if append.stamp.as_ref().is_some_and(|it| it.producer.is_of_claims() && !it.is_key()) {
            self.may(Right::Write, name)?;
        }
        append
            .or_create
            .map_or(Ok(()), |expiry| self.may_limit_life(name, expiry, append.retention))
    }

    /// A merge can tell what the metadata holds, by being too large, so it needs the right to read. A snapshot hides the
    /// earlier records from its readers, as a trim would.
    pub fn may_annotate(&self, name: &StreamName, annotate: &Annotate) -> Result<(), ApiError> {
        if annotate.meta.is_some() {
            self.may(Right::Append, name).and(self.may(Right::Read, name))?;
        }
        annotate.snapshot.map_or(Ok(()), |_| self.may(Right::Trim, name))
    }

    /// An expiry deletes a stream and a retention trims it, with all that other writers have appended.
    /// So each needs that right.
    pub fn may_limit_life(
        &self,
        name: &StreamName,
        expiry: Expiry,
        retention: Option<Retention>,
    ) -> Result<(), ApiError> {
        let may_expire =
            |it: &Permissions| expiry == Expiry::Never || it.allow(Right::Delete, name);
        self.require(may_expire, format_args!("delete {name}, to give it an expiry or a TTL"))?;
        let may_trim = |it: &Permissions| retention.is_none() || it.allow(Right::Trim, name);
        self.require(may_trim, format_args!("trim {name}, to give it a retention"))
    }

    /// A restore's fences stop the writers of other subjects too, so the right to append suffices only for an admin.
    pub fn may_fence_saved_producers(&self, name: &StreamName) -> Result<(), ApiError> {
        self.may_administer().or_else(|_| self.may(Right::Write, name))
    }

    /// Moves the op's producer or key into a namespace of the token's subject, unless the token has the whole
    /// right to write. Otherwise one writer could fence another, or have its appends dropped as
    /// duplicates, by using that writer's producer ID. It then [seals](Append::seal_key) a key.
    pub fn confine_producer(&self, name: &StreamName, op: &mut Op, annotate: Option<&Annotate>) {
        let producer = match op {
            Op::Append(append) | Op::Import(append) | Op::Replace(append) => {
                append.stamp.as_mut().map(|stamp| &mut stamp.producer)
            }
            // A copy takes its fences only from the producer of its import.
            Op::FenceProducers(page) => Some(&mut page.restore),
            _ => None,
        };
        if let Some(PresentedToken { verified, .. }) = self.0.as_deref()
            && let Some(producer) = producer
            && !verified.permissions.allow(Right::Write, name)
        {
            *producer = confined_producer(&verified.subject, producer);
        }
        if let Op::Append(append) = op {
            append.seal_key(annotate);
        }
    }

    /// Requires the right to read every name that begins with `prefix`. Filtering the listing
    /// instead would still reveal the hidden streams, by where the pages end.
    pub fn may_list(&self, prefix: &str) -> Result<(), ApiError> {
        let allows =
            |rights: &Permissions| rights.scopes(Right::Read).any(|it| it.covers_all_with(prefix));
        let instead = "or list under a prefix that this one may read, such as chats/ with its /";
        match prefix {
            "" => self.require(allows, format_args!("read every stream, {instead}")),
            _ => self.require(allows, format_args!("read all that begins {prefix:?}, {instead}")),
        }
    }

    /// Requires the rights to list and to delete every name that begins with `prefix`.
    pub fn may_erase(&self, prefix: &str) -> Result<(), ApiError> {
        if prefix.starts_with(StreamName::SYSTEM_PREFIX)
            || StreamName::SYSTEM_PREFIX.starts_with(prefix)
        {
            let what = format_args!(
                "use the admin port, since {} is the cluster's own",
                StreamName::SYSTEM_PREFIX
            );
            self.require(|rights| rights.admin, what)?;
            if erasure_log::name().is_within(prefix) {
                return Err(erasure_log_is_kept());
            }
        }
        let allows = |rights: &Permissions| {
            rights.scopes(Right::Delete).any(|it| it.covers_all_with(prefix))
        };
        self.require(allows, format_args!("delete all that begins {prefix:?}"))?;
        self.may_list(prefix)
    }

    /// Requires the rights to read and to write every name that begins with `prefix`.
    pub fn may_undelete(&self, prefix: &str) -> Result<(), ApiError> {
        let allows =
            |rights: &Permissions| rights.scopes(Right::Write).any(|it| it.covers_all_with(prefix));
        self.require(allows, format_args!("write all that begins {prefix:?}"))?;
        self.may_list(prefix)
    }

    /// Adds the token's subject to a client's deletion, for its kept stream. No client may give that term itself.
    pub fn sign_deletion(&self, op: &Op, terms: &mut Terms) {
        if terms.deleted_by().is_some() {
            terms.offsets = None;
        }
        if matches!(op, Op::Delete) && terms.offsets.is_none() {
            let subject = self.0.as_ref().map(|it| it.verified.subject.to_string());
            terms.offsets = Some(Box::new(OffsetTerm::DeletedBy(subject)));
        }
    }

    pub fn may_administer(&self) -> Result<(), ApiError> {
        self.require(|rights| rights.admin, format_args!("use the admin port"))
    }

    pub fn may_scrape(&self) -> Result<(), ApiError> {
        self.require(|rights| rights.metrics || rights.admin, format_args!("see the metrics"))
    }

    /// Requires a token that is not limited to one tenant's names. The cluster map includes the
    /// hash seed, with which a tenant could choose names that all fall in one shard.
    pub fn may_see_map(&self) -> Result<(), ApiError> {
        let is_no_tenant = |rights: &Permissions| {
            rights.admin || rights.scopes(Right::Append).any(|it| it.covers_all_with(""))
        };
        self.may_list("").or_else(|_| self.require(is_no_tenant, format_args!("use all streams")))
    }

    fn require(
        &self,
        allows: impl FnOnce(&Permissions) -> bool,
        what: std::fmt::Arguments,
    ) -> Result<(), ApiError> {
        if self.0.as_ref().is_none_or(|presented| allows(&presented.verified.permissions)) {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::FORBIDDEN, format_args!("use a token that may {what}")))
    }

    /// Fails if the token is no longer valid. Call it after a request's last wait, for its body, its
    /// limits, memory or CPU, since any of those may end long after the token was first checked.
    pub fn check_unexpired(&self) -> Result<(), ApiError> {
        self.0.as_ref().map_or(Ok(()), |presented| presented.time_left().map(drop))
    }

    /// The time until the token expires, if there is one. It is zero for a token that has ended.
    pub fn time_left(&self) -> Option<Duration> {
        self.0.as_ref().map(|presented| presented.time_left().unwrap_or_default())
    }

    /// Whether [`Self::check_current`] would not have to wait, and so [`Self::check_unexpired`] is as good.
    pub fn knows_revocations(&self) -> bool {
        self.0.as_ref().is_none_or(|presented| presented.verified.tenants.is_caught_up())
    }

    /// Like [`Self::check_unexpired`], once the node knows every revocation that has succeeded. Call it before a request
    /// does anything, after its client's last bytes, and before records are given out.
    pub async fn check_current(&self) -> Result<(), ApiError> {
        let Some(presented) = &self.0 else { return Ok(()) };
        presented.verified.tenants.catch_up().await?;
        self.check_unexpired()
    }

    /// Holds each frame of a live response back until the node knows that the token is not revoked, and ends the
    /// response if it cannot know. Keep-alives tell nothing and pass, so that a quiet reader outlasts an outage.
    pub fn guard_frames(&self, response: &mut ResponseBuilder) {
        let (Some(presented), ResponseBody::Streaming(frames)) = (&self.0, response.body_mut())
        else {
            return;
        };
        let state = (std::mem::replace(frames, stream::empty().boxed()), presented.clone());
        let guarded = stream::unfold(state, async |(mut frames, presented)| {
            let frame = frames.next().await?;
            if !is_keep_alive(&frame) {
                presented.verified.tenants.catch_up().await.ok()?;
                presented.verified.check_unrevoked().ok()?;
            }
            Some((frame, (frames, presented)))
        });
        *frames = guarded.fuse().boxed();
    }

    /// Resolves when the token expires, is revoked or its key is retired, and never if there is no
    /// token. Every live read must end when this resolves.
    pub fn invalidated(&self) -> impl Future<Output = ApiError> + use<> {
        // Boxed, so that requests without a token do not carry room for a timer.
        let invalidated = self.0.clone().map(|presented| Box::pin(presented.invalidated()));
        async move {
            match invalidated {
                Some(invalidated) => invalidated.await,
                None => std::future::pending().await,
            }
        }
    }

    /// Runs `wait`, and gives up on it as soon as the token is no longer valid.
    pub async fn while_valid<T>(
        &self,
        wait: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            outcome = wait => self.check_unexpired().and(outcome),
            error = self.invalidated() => Err(error),
        }
    }

    /// Sets the headers that keep a cache from serving the response to a read without a valid token. No other response
    /// is cached by default.
    pub fn restrict_caching(&self, head: &mut ResponseHead) {
        let may_be_stored = head.get(Name::CacheControl) == Some(b"no-cache");
        // A page can make its browser use a cached response without revalidating it, so the token
        // must be part of the cache's key. That holds with authentication off too, since a proxy in
        // front of the node may be checking tokens.
        if may_be_stored {
            head.constant(Name::Vary, "authorization");
        }
        if self.has_token() {
            let caching =
                if may_be_stored { "private, no-cache" } else { "private, no-cache, no-store" };
            head.set_constant(Name::CacheControl, caching);
        }
    }
}

/// The ID under which a subject's producer is stored: 128 bits of the SHA-256 of both.
fn confined_producer(subject: &str, producer: &ProducerId) -> ProducerId {
    let mut hash = digest::Context::new(&SHA256);
    hash.update(&(subject.len() as u64).to_be_bytes());
    hash.update(subject.as_bytes());
    hash.update(producer.as_str().as_bytes());
    ProducerId::new(&URL_SAFE_NO_PAD.encode(&hash.finish().as_ref()[..16])).expect("it is short")
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::time::Instant;

    use super::*;
    use crate::auth::clock::machine_time;

    const HOUR: Duration = Duration::from_secs(3600);

    fn access(key: Arc<VerifyingKey>, lifetime: Duration) -> Access {
        let verified = VerifiedToken::for_tests(key, Tenant::DEFAULT, machine_time() + lifetime);
        Access(Some(PresentedToken::new(b"", verified).into()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_reader_is_not_woken_until_the_moment_that_its_key_is_retired() {
        let key = VerifyingKey::for_tests();
        let access = access(key.clone(), 2 * HOUR);
        let reader = tokio::spawn(async move {
            let mut invalidated = pin!(access.invalidated());
            let mut polls = 0;
            poll_fn(|context| {
                polls += 1;
                invalidated.as_mut().poll(context)
            })
            .await;
            polls
        });
        sleep(HOUR).await;
        key.retire();
        let retired_at = Instant::now();
        assert_eq!(reader.await.unwrap(), 2);
        assert_eq!(retired_at.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_that_has_expired_before_its_timer_fires_is_noticed_at_the_next_poll() {
        let access = access(VerifyingKey::for_tests(), Duration::from_secs(2));
        let mut invalidated = pin!(access.invalidated());
        assert!(invalidated.as_mut().now_or_never().is_none());
        // The time of day passes while the timers' clock stands still.
        std::thread::sleep(Duration::from_secs(2));
        assert!(invalidated.now_or_never().is_some());
    }
}
