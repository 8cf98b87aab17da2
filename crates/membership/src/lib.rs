//! What makes a process a member of a cluster, and the services that all parts of its node share.
//!
//! [`metadata`] follows the command log, keeps the cluster's time, and checks that the database and the bucket belong
//! together. [`config`] and [`memory`] size the node, and [`timing`] has the timers of all its parts. Those parts
//! reach all of this through the [`context`].

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

pub mod config;
pub mod context;
pub mod fatal;
pub mod fork_ref_checks;
pub mod known_log;
pub mod memory;
pub mod metadata;
pub mod new_owners;
pub mod outage_log;
pub mod owner_progress;
pub mod pause_detector;
pub mod quarantine;
pub mod receive_memory;
pub mod refusals;
pub mod run_repair;
pub mod sweep_schedule;
pub mod table_hash;
pub mod testimony;
pub mod timing;
pub mod wait;
