//! Claiming a stream, and appending as its holder.

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::{Ack, Answer, Append, BadKey, Info, Op, ProducerId, Refusal, Stamp};
use freshet_core::{LogicalTime, StreamName};

use crate::cluster::ClusterHandle;
use crate::{Error, batch};

/// The one writer of a stream, until it is claimed again.
pub struct ClaimHolder {
    cluster: ClusterHandle,
    name: StreamName,
    last_deletion: LogicalTime,
    info: Info,
    /// The stamp of the next append.
    stamp: Stamp,
    /// Whether an append with that stamp may have been stored. Another would be dropped as its duplicate.
    in_doubt: bool,
}

impl ClaimHolder {
    /// Each attempt names the latest claim that it knows of, so that no late copy of it fences a later holder.
    pub(crate) async fn claim(
        cluster: &ClusterHandle,
        name: &StreamName,
        pin: Option<LogicalTime>,
    ) -> Result<Self, Error> {
        let send = async |op, last_deletion| {
            let item = Item { name: name.clone(), op };
            let item = ConditionalItem { item, last_deletion, offsets: None, annotate: None };
            batch::send_to_owner(cluster, &[item]).await.remove(0)
        };
        let Answer::LookedUp { last_deletion } = send(Op::LookUp, pin).await.result()? else {
            return Err(Refusal::Unavailable.into());
        };
        let (mut backoff, mut latest, mut in_doubt) = (cluster.backoff(), 0, false);
        let failure = loop {
            let attempts = send(Op::Claim { if_epoch: Some(latest) }, Some(last_deletion)).await;
            in_doubt |= attempts.in_doubt;
            match attempts.last {
                Ok(Answer::Claimed { epoch, info }) => {
                    let stamp =
                        Stamp { producer: ProducerId::of_claims(info.id), epoch, counter: 0 };
                    let (cluster, name) = (cluster.clone(), name.clone());
                    return Ok(Self { cluster, name, last_deletion, info, stamp, in_doubt: false });
                }
                Ok(_) => break Error::UNKNOWN,
                Err(Error::Refused(Refusal::StaleProducer { epoch })) => latest = epoch,
                Err(error) => break error,
            }
            if !backoff.allows_correction() {
                break Refusal::Unavailable.into();
            }
        };
        Err(if in_doubt { Error::UNKNOWN } else { failure })
    }

    /// The stream as it was claimed. No earlier holder has a record from its `next` on.
    pub fn info(&self) -> &Info {
        &self.info
    }

    /// The claim's epoch, which is higher than that of every earlier claim.
    pub fn epoch(&self) -> u64 {
        self.stamp.epoch
    }

    /// Appends once, through any failover. After a later claim it fails with [`Refusal::StaleProducer`].
    ///
    /// After [`Error::UNKNOWN`], or if the future is dropped, every further append fails. Claim the stream
    /// again, and read what it holds. The claim is the append's producer, so an append with a key is refused.
    pub async fn append(&mut self, append: Append) -> Result<Ack, Error> {
        if append.stamp.as_ref().is_some_and(Stamp::is_key) {
            return Err(BadKey::WithProducer.into());
        }
        if std::mem::replace(&mut self.in_doubt, true) {
            return Err(Error::Halted(Box::new(Error::UNKNOWN)));
        }
        let op = Op::Append(Append { stamp: Some(self.stamp.clone()), ..append });
        let item = Item { name: self.name.clone(), op };
        let item = ConditionalItem {
            item,
            last_deletion: Some(self.last_deletion),
            offsets: None,
            annotate: None,
        };
        let result = match batch::send(&self.cluster, [item]).await.remove(0) {
            Ok(Answer::Appended(ack)) => Ok(ack),
            other => Err(other.err().unwrap_or(Error::UNKNOWN)),
        };
        self.in_doubt = result == Err(Error::UNKNOWN);
        self.stamp.counter += u64::from(result.is_ok());
        result
    }
}
