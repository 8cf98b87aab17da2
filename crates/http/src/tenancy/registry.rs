//! The registry of one node's accounts, with the settings and the other nodes' use that they follow.

use std::collections::HashMap;
use std::sync::Arc;

use freshet_core::Seq;
use freshet_host::{Host, RealMachine};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::account::{Account, LimitUse};
use super::settings::{SettingsChange, SettingsTable};

/// What is kept of a token by work that outlasts it, so that a revocation can end that work too.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Principal {
    pub subject: String,
    pub issued_unix_s: u64,
}

pub struct Tenants {
    /// The clock of the accounts' limiters.
    host: Host,
    /// An account lasts for as long as a cached token or a connection refers to it, and is charged to
    /// the cache of tokens. This lock is taken before the next two.
    accounts: Mutex<HashMap<Arc<str>, Arc<Account>>>,
    settings: RwLock<SettingsTable>,
    /// By subject, how much of its limits the other nodes are using.
    other_nodes: RwLock<HashMap<String, LimitUse>>,
    /// The end of the changes that `settings` has. `None` until they have been loaded.
    applied: watch::Sender<Option<Seq>>,
}

impl Default for Tenants {
    fn default() -> Self {
        Self {
            host: Host::new(RealMachine::on_current_runtime()),
            accounts: Mutex::default(),
            settings: RwLock::default(),
            other_nodes: RwLock::default(),
            applied: watch::Sender::new(None),
        }
    }
}

impl Tenants {
    pub(crate) fn account(&self, subject: &str) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(subject) {
            return account.clone();
        }
        let account = Arc::new(Account::new(&self.host, subject.into()));
        self.configure(&account);
        accounts.insert(account.subject.clone(), account.clone());
        account
    }

    /// Fails, with a message for the client, unless the principal's token is known not to be revoked.
    pub(crate) fn check(&self, principal: &Principal) -> Result<(), &'static str> {
        self.applied().ok_or("the node has yet to read the tenants' settings")?;
        self.account(&principal.subject).check_token(principal.issued_unix_s)
    }

    pub(super) fn accounts(&self) -> Vec<Arc<Account>> {
        self.accounts.lock().values().cloned().collect()
    }

    pub(super) fn drop_unused_accounts(&self) {
        self.accounts.lock().retain(|_, it| Arc::strong_count(it) > 1 || !it.is_settled());
    }

    pub(crate) fn with_settings<T>(&self, read: impl FnOnce(&SettingsTable) -> T) -> T {
        read(&self.settings.read())
    }

    /// The end of the changes that are in force, or `None` if they have not been loaded yet.
    pub(crate) fn applied(&self) -> Option<Seq> {
        *self.applied.borrow()
    }

    /// Resolves once the changes before `end` are in force.
    pub(super) async fn has_applied(&self, end: Seq) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= Some(end)).await;
    }

    pub(super) fn replace_settings(&self, settings: SettingsTable, end: Seq) {
        *self.settings.write() = settings;
        self.accounts().iter().for_each(|account| self.configure(account));
        self.applied.send_replace(Some(end));
    }

    /// Puts changes in force. A change of the default reaches the accounts with the next
    /// [`Self::set_use_on_other_nodes`].
    pub(super) fn apply(&self, changes: impl Iterator<Item = SettingsChange>, end: Seq) {
        for change in changes {
            self.settings.write().apply(&change);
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
        account.configure(settings.in_force_for(&account.subject), other_nodes);
    }
}
