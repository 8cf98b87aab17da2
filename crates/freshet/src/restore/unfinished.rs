//! The note, in the cluster, that says from which backup a `restore --prefix` is under way.
//!
//! A run that is killed leaves some streams half restored, and others missing. A backup that is taken
//! afterwards has them just so. Without the note, a second run would restore that one, and succeed.

use anyhow::ensure;
use freshet_client::{
    Answer, Bodies, Client, Create, Error, Item, Op, Refusal, Start, StreamName, Timestamp,
};

use crate::backup::show_time;
use crate::cli::CommandFailure;

/// A stream whose one record is the time of the backup.
pub struct UnfinishedRestore {
    name: StreamName,
}

impl UnfinishedRestore {
    /// Notes that streams under `prefix` are being restored from the backup of this `time`. Fails if a
    /// restore from another is unfinished. `None` means that the token may leave no note.
    pub async fn begin(
        client: &Client,
        prefix: &str,
        time: Timestamp,
    ) -> anyhow::Result<Option<Self>> {
        let time = show_time(time);
        // Only an admin may write the first, which no feed or subscription of the prefix shows.
        let own = format!("{prefix}.unfinished-restore");
        let names = [format!("{}restores/{own}", StreamName::SYSTEM_PREFIX), own];
        for name in names.iter().filter_map(|name| StreamName::new(name).ok()) {
            let note = Self { name };
            let noted = match note.create_and_read(client, &time).await {
                Err(Error::Rejected { status: 403, .. }) => continue,
                noted => noted.map_err(CommandFailure::from)?,
            };
            ensure!(
                noted == time,
                "a restore from the backup of {noted} is unfinished, so later backups may have only a \
                 part of these streams. Finish it with --at {noted}, or give it up with `freshet rm {}`",
                note.name
            );
            return Ok(Some(note));
        }
        eprintln!("If this is interrupted, run it again with --at {time}");
        Ok(None)
    }

    /// Removes the note. The streams are complete even if that fails.
    pub async fn finish(self, client: &Client) {
        match self.call(client, Op::Delete).await {
            Ok(_) | Err(Error::Refused(Refusal::NotFound)) => {}
            Err(error) => eprintln!("Remove {} with `freshet rm`: {error}", self.name),
        }
    }

    /// Creates the note unless it exists, and returns the time in it.
    async fn create_and_read(&self, client: &Client, time: &str) -> Result<String, Error> {
        let create = Create { bodies: Bodies::one(time.as_bytes())?, ..Create::default() };
        if let Answer::Created(_) = self.call(client, Op::Create(create)).await? {
            return Ok(time.to_owned());
        }
        let Answer::Read(chunk) = self.call(client, Op::read(Start::Oldest)).await? else {
            return Err(Refusal::Unavailable.into());
        };
        Ok(String::from_utf8_lossy(chunk.bodies().next().unwrap_or_default()).into_owned())
    }

    async fn call(&self, client: &Client, op: Op) -> Result<Answer, Error> {
        client.batch(vec![Item { name: self.name.clone(), op }]).await.remove(0)
    }
}
