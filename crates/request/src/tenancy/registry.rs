//! The registry of one node's accounts, with the settings and the other nodes' use that they follow.

use std::collections::HashMap;
use std::sync::Arc;

use freshet_core::Seq;
use freshet_core::stream::Refusal;
use freshet_host::{Host, RealMachine};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::account::{Account, LimitUse};
use super::lease::SettingsLease;
use super::revocation::{RevocationSignals, RevocationWatch};
use super::settings::{SettingsChange, SettingsTable};

/// What is kept of a token by work that outlasts it, so that a revocation can end that work too.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Principal {
    pub subject: String,
    pub issued_unix_s: u64,
    /// The thumbprint of the token's key, if that is one of the cluster's own. An identity provider
    /// drops its keys as a matter of routine, which says nothing against their tokens' work.
    pub own_key: Option<String>,
    /// Whether the token is known to be an identity provider's. Releases up to 0.3.0 did not record that.
    #[serde(default)]
    pub is_of_provider: bool,
}

pub struct Tenants {
    /// The clock of the accounts' limiters. `None` if the node keeps no accounts.
    host: Option<Host>,
    /// An account lasts for as long as a cached token or a connection refers to it, and is charged to
    /// the cache of tokens. This lock is taken before the next two.
    accounts: Mutex<HashMap<Arc<str>, Arc<Account>>>,
    settings: RwLock<SettingsTable>,
    revocations: RevocationSignals,
    /// By subject, how much of its limits the other nodes are using.
    other_nodes: RwLock<HashMap<String, LimitUse>>,
    /// The end of the changes that `settings` has. `None` until they have been loaded.
    applied: watch::Sender<Option<Seq>>,
    pub(super) lease: SettingsLease,
}

impl Tenants {
    /// `is_metered` says whether to count and limit what subjects use. Revocations hold in any case.
    pub fn new(is_metered: bool) -> Self {
        Self {
            host: is_metered.then(|| Host::new(RealMachine::on_current_runtime())),
            accounts: Mutex::default(),
            settings: RwLock::default(),
            revocations: RevocationSignals::new(),
            other_nodes: RwLock::default(),
            applied: watch::Sender::new(None),
            lease: SettingsLease::default(),
        }
    }

    pub fn is_metered(&self) -> bool {
        self.host.is_some()
    }

    pub fn account(&self, subject: &str) -> Option<Arc<Account>> {
        let host = self.host.as_ref()?;
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(subject) {
            return Some(account.clone());
        }
        let account = Arc::new(Account::new(host, subject.into()));
        self.configure(&account);
        accounts.insert(account.subject.clone(), account.clone());
        Some(account)
    }

    /// Whether every revocation that has succeeded is in force.
    pub fn is_caught_up(&self) -> bool {
        self.lease.holds()
    }

    /// Returns once every revocation that had succeeded before this call is in force. That is usually at once.
    pub async fn catch_up(&self) -> Result<(), Refusal> {
        if self.lease.holds() {
            return Ok(());
        }
        // Boxed, so that the usual request carries no room for it.
        Box::pin(self.lease.renewed()).await
    }

    /// Whether the node has been told of changes that it lacks.
    pub fn is_behind(&self) -> bool {
        self.applied() < Some(self.lease.required())
    }

    /// Fails, with a message for the client, unless the principal's token is known not to be revoked.
    pub fn check(&self, principal: &Principal) -> Result<(), &'static str> {
        self.applied().ok_or("the node has yet to read the tenants' settings")?;
        self.check_token(&principal.subject, principal.issued_unix_s)
    }

    /// Fails, with a message for the client, if the subject's tokens of that time are refused.
    pub fn check_token(&self, subject: &str, issued_unix_s: u64) -> Result<(), &'static str> {
        match self.settings.read().in_force_for(subject) {
            settings if settings.suspended => Err("the token's subject is suspended"),
            settings if issued_unix_s < settings.revoked_before => {
                Err("the subject's tokens were revoked; get a new one, which must have `iat`")
            }
            _ => Ok(()),
        }
    }

    pub fn watch_revocations(&self, subject: &str) -> RevocationWatch {
        self.revocations.watch(subject)
    }

    pub(super) fn accounts(&self) -> Vec<Arc<Account>> {
        self.accounts.lock().values().cloned().collect()
    }

    pub(super) fn drop_unused_accounts(&self) {
        self.accounts.lock().retain(|_, it| Arc::strong_count(it) > 1 || !it.is_settled());
    }

    pub fn with_settings<T>(&self, read: impl FnOnce(&SettingsTable) -> T) -> T {
        read(&self.settings.read())
    }

    /// The end of the changes that are in force, or `None` if they have not been loaded yet.
    pub fn applied(&self) -> Option<Seq> {
        *self.applied.borrow()
    }

    /// Resolves once the changes before `end` are in force.
    pub(super) async fn has_applied(&self, end: Seq) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= Some(end)).await;
    }

    pub(super) fn replace_settings(&self, settings: SettingsTable, end: Seq) {
        *self.settings.write() = settings;
        self.revocations.signal_all();
        self.accounts().iter().for_each(|account| self.configure(account));
        self.applied.send_replace(Some(end));
    }

    /// Puts changes in force. A change of the default reaches the accounts with the next
    /// [`Self::set_use_on_other_nodes`].
    pub(super) fn apply(&self, changes: impl Iterator<Item = SettingsChange>, end: Seq) {
        for change in changes {
            self.settings.write().apply(&change);
            self.revocations.signal(&change.subject);
            self.accounts.lock().get(&*change.subject).inspect(|account| self.configure(account));
        }
        self.applied.send_replace(Some(end));
    }

    pub(super) fn set_use_on_other_nodes(&self, by_subject: HashMap<String, LimitUse>) {
        *self.other_nodes.write() = by_subject;
        self.accounts().iter().for_each(|account| self.configure(account));
    }

    /// The settings stay locked throughout, so that older ones never overwrite newer ones.
    fn configure(&self, account: &Account) {
        let settings = self.settings.read();
        let other_nodes =
            self.other_nodes.read().get(&*account.subject).copied().unwrap_or_default();
        account.configure(settings.in_force_for(&account.subject).limits, other_nodes);
    }
}
