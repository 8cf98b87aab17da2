//! Trouble at peak load: scenarios that ask whether a busy cluster gets over a fault by itself.
//!
//! The other scenarios keep a light load's whole history, to catch wrong answers. These run a
//! [`Load`](freshet_load::Load) of real kinds of client, which checks each answer as it comes, against
//! pinned nodes that hold millions of streams. A scenario starts a `trial`, sets the load by
//! `calibration`, divides the run into phases, and adds its own targets to the `report`.
//!
//! To add one, write a file in `scenarios` and give it a line in [`PeakScenario`].

mod ageing;
mod calibration;
mod options;
mod rate;
mod report;
mod scenarios;
mod seals;
mod stage;
mod trial;

pub use self::options::PeakOptions;
pub use self::report::PeakReport;
pub use self::scenarios::{
    FailureVariant, Flood, ManyNodesVariant, PeakScenario, ShortStoreVariant,
};
