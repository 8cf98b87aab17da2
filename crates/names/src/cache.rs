//! Each name's last answer, which stands in while the name servers are slow or fail (RFC 8767). An answer that the
//! name has no address is an answer too, since its last address may be another's by now.
//!
//! A name has one look-up at a time. That runs on a thread of its own, so no caller's timeout ends it, and no runtime
//! waits for it at exit.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::timing::{ANSWER_FRESH_FOR, LAST_ANSWER_AFTER, UNUSED_NAME_KEPT_FOR};

/// Gives no address if the name servers have answered that the name has none.
type Resolve = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;
type LookUp = Shared<oneshot::Receiver<Result<Vec<IpAddr>, String>>>;

pub struct NameCache {
    resolve: Arc<Resolve>,
    names: Mutex<BTreeMap<String, KnownName>>,
}

#[derive(Clone)]
struct KnownName {
    /// The latest look-up, which may have ended.
    look_up: LookUp,
    began: Instant,
    /// The last answer before that look-up.
    earlier: Option<Vec<IpAddr>>,
}

impl NameCache {
    pub fn new(resolve: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { resolve: Arc::new(resolve), names: Mutex::default() }
    }

    pub async fn get(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        let KnownName { look_up, began, earlier } = self.renewed(name)?;
        let addresses = match earlier.filter(|it| !it.is_empty()) {
            None => look_up.await.map_err(io::Error::other)?,
            Some(earlier) => match timeout_at(began + LAST_ANSWER_AFTER, look_up).await {
                Ok(Ok(Ok(answer))) => Ok(answer),
                _ => Ok(earlier),
            },
        };
        let why = match addresses {
            Ok(addresses) if !addresses.is_empty() => return Ok(addresses),
            Ok(_) => "it has no address".to_owned(),
            Err(why) => why,
        };
        Err(io::Error::other(format!("{name}: {why}")))
    }

    /// What is known of the name, with a new look-up unless the last is under way or has a fresh answer.
    fn renewed(&self, name: &str) -> io::Result<KnownName> {
        let mut names = self.names.lock();
        let earlier = match names.get(name) {
            None => {
                names.retain(|_, known| known.began.elapsed() < UNUSED_NAME_KEPT_FOR);
                None
            }
            Some(known) => match known.look_up.clone().now_or_never() {
                None => return Ok(known.clone()),
                Some(Ok(Ok(found)))
                    if !found.is_empty() && known.began.elapsed() < ANSWER_FRESH_FOR =>
                {
                    return Ok(known.clone());
                }
                Some(Ok(Ok(answer))) => Some(answer),
                Some(_) => known.earlier.clone(),
            },
        };
        let known = KnownName { look_up: self.begin(name)?, began: Instant::now(), earlier };
        names.insert(name.to_owned(), known.clone());
        Ok(known)
    }

    fn begin(&self, name: &str) -> io::Result<LookUp> {
        let (answer, look_up) = oneshot::channel();
        let (resolve, name) = (self.resolve.clone(), name.to_owned());
        std::thread::Builder::new().name("look-up".into()).spawn(move || {
            _ = answer.send(resolve(&name).map_err(|error| error.to_string()));
        })?;
        Ok(look_up.shared())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn the_last_answer_stands_in_for_a_slow_or_failed_one_and_a_late_one_is_kept() {
        let (name_server, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let cache = NameCache::new(move |_| answers.lock().recv().map_err(io::Error::other)?);
        let [first, second, third] = [1, 2, 3].map(|it| vec![IpAddr::from([127, 0, 0, it])]);
        let failure = || Err(io::Error::other("no answer"));

        name_server.send(failure()).unwrap();
        assert_eq!(cache.get("db").await.unwrap_err().to_string(), "db: no answer");
        // The first caller gives up, and the next needs no look-up of its own.
        assert!(cache.get("db").now_or_never().is_none());
        name_server.send(Ok(first.clone())).unwrap();
        assert_eq!(cache.get("db").await.unwrap(), first);

        sleep(ANSWER_FRESH_FOR).await;
        assert_eq!(cache.get("db").await.unwrap(), first);
        name_server.send(Ok(second.clone())).unwrap();
        sleep(ANSWER_FRESH_FOR).await;
        name_server.send(failure()).unwrap();
        assert_eq!(cache.get("db").await.unwrap(), second);
        name_server.send(Ok(third.clone())).unwrap();
        while cache.get("db").await.unwrap() != third {
            sleep(LAST_ANSWER_AFTER).await;
        }
    }

    #[tokio::test]
    async fn no_address_stands_in_for_a_name_that_is_gone() {
        let (name_server, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let cache = NameCache::new(move |_| answers.lock().recv().map_err(io::Error::other)?);
        name_server.send(Ok(vec![IpAddr::from([127, 0, 0, 1])])).unwrap();
        cache.get("db").await.unwrap();

        sleep(ANSWER_FRESH_FOR).await;
        name_server.send(Ok(Vec::new())).unwrap();
        // From here on the name servers fail. An earlier answer may stand in only until the last has been read.
        drop(name_server);
        _ = cache.get("db").await;
        let look_up = cache.names.lock()["db"].look_up.clone();
        _ = look_up.await;
        assert!(cache.get("db").await.is_err());
    }
}
