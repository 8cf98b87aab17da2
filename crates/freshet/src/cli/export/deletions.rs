//! Finds the exported streams whose deletion the feed has not told of.
//!
//! A feed may join a deletion with the creation of a later stream of the name, and one from an old position
//! may have forgotten deletions. Another ID under a name proves nothing, though: a feed that repeats itself
//! goes back to earlier streams. So such names are only suspect, until the cluster has said which stream has each.

use anyhow::Result;
use freshet_client::Client;

use super::lookup::inspect;
use super::part::PartSeries;
use super::state::ExportState;
use crate::cli::failure::CommandFailure;

const NAMES_PER_CALL: u32 = 1000;

/// Writes the deletion of each exported stream that no longer has its suspect name, and notes each that is back.
pub async fn check_suspects(
    client: &Client,
    state: &ExportState,
    out: &mut PartSeries,
) -> Result<()> {
    loop {
        let names = state.take_suspects(NAMES_PER_CALL)?;
        if names.is_empty() {
            return Ok(());
        }
        let infos = inspect(client, &names).await.map_err(CommandFailure::from)?;
        for (name, info) in names.iter().zip(infos) {
            let present = info.map(|info| info.id);
            present.iter().try_for_each(|&id| state.note_presence(name, id))?;
            for id in state.live_ids(name)? {
                if Some(id) != present && state.note_deletion(name, id)? {
                    out.write_deletion(name, id)?;
                }
            }
        }
    }
}
