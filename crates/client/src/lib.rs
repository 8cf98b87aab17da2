//! A client for Freshet that batches, pipelines, retries, and goes straight to a stream's owner.
//!
//! ```no_run
//! use freshet_client::{Client, ContentType, ProducerConfig, Start};
//! use futures::TryStreamExt;
//!
//! # async fn example() -> Result<(), freshet_client::Error> {
//! let client = Client::connect(["http://127.0.0.1:4437"]).await?;
//! let order = client.stream("orders/42")?;
//! order.create(ContentType::JSON).await?;
//!
//! let producer = client.producer(ProducerConfig::of(ContentType::JSON));
//! producer.append(order.name(), r#"{"status":"paid"}"#).await?;
//! producer.append(order.name(), r#"{"status":"shipped"}"#).await?;
//! producer.flush().await?;
//!
//! let mut tail = order.tail(Start::Oldest);
//! while let Some(chunk) = tail.try_next().await? {
//!     for record in chunk.bodies() {
//!         println!("{}", String::from_utf8_lossy(record));
//!     }
//! }
//! # Ok(())
//! # }
//! ```

mod batch;
mod claim;
mod client;
mod cluster;
mod config;
mod connection;
mod credentials;
mod deletions;
mod draining_socket;
mod erasure;
mod error;
mod feed;
mod fork;
mod frames;
mod handshake;
mod http1;
mod in_hand;
mod lanes;
mod last_refusal;
mod listing;
mod node_client;
mod parking;
mod producer;
mod recognition;
mod retry;
mod router;
mod stillness;
mod stream;
mod tail;
mod thin_calls;
mod timing;
mod watch;
mod worker;

pub use freshet_core::batch::{ConditionalItem, Invalid, Item};
pub use freshet_core::erasure::{ErasedPage, ForksPage, Relative};
pub use freshet_core::feed::{
    CommitRequest, FailedChange, FeedEvent, FeedRequest, FeedStart, GroupName, GroupStatus,
    MetaChange, ParkedChange, StreamChange, WorkerStatus,
};
pub use freshet_core::listing::{ListPage, ListedStream};
pub use freshet_core::stream::{
    Ack, Activity, Annotate, Annotations, Answer, Append, BadKey, BadMeta, Chunk, Configure,
    ContentType, Create, Expiry, Info, Meta, OffsetTerm, Op, Page, Paging, ProducerId, Read,
    Refusal, Retention, Settings, SnapshotMark, Stamp, Start,
};
pub use freshet_core::undo::{DeletedPage, DeletedStream, Deletion, UndeletedPage};
pub use freshet_core::view::View;
pub use freshet_core::{
    BadHeaders, BadOffset, Bodies, Headers, MarkedOffset, Offset, OffsetMark, Record, Seq, Span,
    StreamId, StreamName, StreamTag, Timestamp,
};

pub use self::claim::ClaimHolder;
pub use self::client::Client;
pub use self::config::Config;
pub use self::credentials::{Token, Trust};
pub use self::error::Error;
pub use self::handshake::explain_tls;
pub use self::in_hand::ChangeTicket;
pub use self::last_refusal::LastRefusal;
pub use self::listing::{ViewPage, ViewedStream};
pub use self::parking::ParkedChanges;
pub use self::producer::{Producer, ProducerConfig, Receipt};
pub use self::stream::Stream;
pub use self::worker::FeedWorker;
