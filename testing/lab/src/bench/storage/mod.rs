//! The benchmarks of what is kept: very many streams, made in bulk or left idle, one very long one,
//! one with very many producers, and a long run.

mod bill;
pub mod bulk;
mod churn;
pub mod cold;
pub mod feed_resume;
pub mod first_screen;
pub mod idle;
pub mod probe;
pub mod producers;
pub mod progress;
pub mod replay;
mod rig;
mod shelf;
pub mod soak;
pub mod sweep;
pub mod views;
pub mod warm_replay;

pub use self::rig::RigOptions;
pub use self::shelf::{Shelf, write};
use super::figures::Figures;
