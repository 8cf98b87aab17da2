//! Finds a request's token, and checks its signature only the first time.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use freshet_admission::Tenant;
use http::Method;
use http::header::AUTHORIZATION;
use http::request::Parts;
use parking_lot::{Mutex, RwLock};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::access::Pass;
use super::keys::Keys;
use super::{Access, BadKeys};
use crate::problem::Problem;

const MAX_TOKEN_BYTES: usize = 4 << 10;
/// Of the tokens' text, which makes about 25,000 usual ones.
const REMEMBERED_BYTES: u64 = 8 << 20;

/// Lets in the holders of tokens that a trusted key has signed.
pub struct Gate {
    keys: RwLock<Keys>,
    verified: Cache<Arc<[u8]>, Pass, ByLength>,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Arc<[u8]>, Pass> for ByLength {
    fn weight(&self, token: &Arc<[u8]>, _: &Pass) -> u64 {
        token.len() as u64
    }
}

impl Default for Gate {
    /// It trusts no key yet.
    fn default() -> Self {
        let verified = Cache::with_weighter(1024, REMEMBERED_BYTES, ByLength);
        Self { keys: RwLock::default(), verified }
    }
}

impl Gate {
    /// From now on trusts the keys in this JSON Web Key Set, and only those.
    pub fn trust(&self, key_set: &[u8]) -> Result<(), BadKeys> {
        self.keys.write().replace(key_set)
    }

    fn verify(&self, token: &[u8]) -> Result<Pass, Problem> {
        if let Some(pass) = self.verified.get(token).filter(|pass| !pass.key.is_retired()) {
            return Ok(pass);
        }
        if token.len() > MAX_TOKEN_BYTES {
            return Err(Problem::unauthorized("use a token of at most 4 KiB"));
        }
        let (claims, key) = self.keys.read().verify(token).map_err(Problem::unauthorized)?;
        let pass = Pass { token: token.into(), tenant: claims.tenant(), claims, key };
        self.verified.insert(pass.token.clone(), pass.clone());
        Ok(pass)
    }
}

/// What a request may do, or why its token is no good.
pub type Identity = Result<Access, Problem>;

/// One connection's way through the gate, if there is one. It keeps its own copy of the last
/// pass, so that a run of requests with one token writes to nothing that other cores use.
pub struct Wicket {
    gate: Option<Arc<Gate>>,
    last: Mutex<Option<Arc<Pass>>>,
}

impl Clone for Wicket {
    fn clone(&self) -> Self {
        Self::new(self.gate.clone())
    }
}

impl Wicket {
    pub fn new(gate: Option<Arc<Gate>>) -> Self {
        Self { gate, last: Mutex::new(None) }
    }

    pub fn has_gate(&self) -> bool {
        self.gate.is_some()
    }

    /// Who pays for a connection before its first request.
    pub fn first_tenant(&self) -> Tenant {
        if self.has_gate() { Tenant::UNAUTHENTICATED } else { Tenant::DEFAULT }
    }

    /// Who pays for the request, and what it may do.
    pub fn identify(&self, head: &Parts) -> (Tenant, Identity) {
        let access = self.admit(head);
        let tenant = match &access {
            Ok(Access(Some(pass))) => pass.tenant,
            _ => self.first_tenant(),
        };
        (tenant, access)
    }

    fn admit(&self, head: &Parts) -> Result<Access, Problem> {
        let Some(gate) = &self.gate else { return Ok(Access::EVERYTHING) };
        let in_header = bearer(head);
        let token = in_header.or_else(|| in_query(head)).ok_or_else(|| {
            Problem::unauthorized("send `Authorization: Bearer` and a token from `freshet token`")
        })?;
        // A gateway's connection carries many people's tokens, so the time must tell nothing.
        let is_same = |pass: &Arc<Pass>| verify_slices_are_equal(&pass.token, token).is_ok();
        let last = self.last.lock().clone();
        let pass = match last.filter(|pass| is_same(pass) && !pass.key.is_retired()) {
            Some(pass) => pass,
            None => {
                let pass = Arc::new(gate.verify(token)?);
                self.last.lock().insert(pass).clone()
            }
        };
        pass.time_left()?;
        if in_header.is_none() && !pass.claims.grant.only_reads() {
            let advice = "URLs end up in logs, so put only a token that can only read in one";
            return Err(Problem::unauthorized(advice));
        }
        Ok(Access(Some(pass)))
    }
}

fn bearer(head: &Parts) -> Option<&[u8]> {
    let (scheme, token) = head.headers.get(AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.trim_ascii())
}

/// For a browser's `EventSource`, which cannot send headers. Nothing in a JWT needs escaping.
fn in_query(head: &Parts) -> Option<&[u8]> {
    let query = head.uri.query().filter(|_| head.method == Method::GET)?;
    query.split('&').find_map(|pair| pair.strip_prefix("access_token=")).map(str::as_bytes)
}
