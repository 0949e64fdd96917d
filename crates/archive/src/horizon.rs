//! Keeps restored disks from beginning a timeline once another has carried on their books.
//!
//! A restore answers for the other timelines only as far as it has seen them, and its disks may start much
//! later. So it notes how far that was, beside the timelines' folders. The note is named after the disks'
//! content, as disks that are alike lack the same effects, whichever restore has filled them.

use anyhow::Context;
use object_store::PutMode;
use twinrun_proto::timeline::{Beginning, RestoreKind};
use twinrun_proto::{Seal, TimelineId, codec};

use crate::Location;
use crate::succession::{self, Ends};
use crate::timeline::Timeline;

const FORMAT: u8 = 1;

/// Another timeline has had the books of a restore since that was made.
#[derive(Debug)]
pub struct Overtaken(TimelineId);

impl std::error::Error for Overtaken {}

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self(id) = self;
        write!(
            f,
            "timeline {id} has carried on these books since this disk was restored, so the disk may \
             lack its commits and payouts; unless that cluster still serves, restore the archive \
             again into empty folders, with `--replaces --timeline {id}`"
        )
    }
}

fn name(beginning: Beginning) -> Option<String> {
    match beginning {
        Beginning::Restore { backup: Seal(seal), kind: RestoreKind::Replacement, .. } => {
            Some(format!("restore-{FORMAT}-{seal:016x}"))
        }
        _ => None,
    }
}

pub async fn note(location: &Location, beginning: Beginning, seen: &Ends) -> anyhow::Result<()> {
    let name = name(beginning).context("a copy writes nothing to the archive")?;
    location.put(&name, codec::encode(seen).into(), PutMode::Overwrite).await.map(drop)
}

/// The ends of the timelines that one with this beginning comes after. It fails with [`Overtaken`].
pub async fn ends_of_earlier(
    location: &Location,
    beginning: Beginning,
    own: Option<TimelineId>,
) -> anyhow::Result<Ends> {
    let Some(name) = name(beginning) else { return Ok(Ends::new()) };
    let ends = succession::ends(location, |id| Some(id) != own).await?;
    // A backup's restore reads no archive, and so leaves all later effects to the operator.
    let Some(note) = location.get(&name).await? else { return Ok(ends) };
    let seen: Ends = codec::decode(&note)
        .with_context(|| format!("{} is damaged; restore again", location.show(&name)))?;
    let mut earlier = Ends::new();
    for (id, end) in ends {
        if !seen.iter().any(|it| it.0 == id && end <= it.1) {
            // One that cannot be read may be another user's, and is not known to be earlier.
            let timeline = Timeline { location: location.clone(), id };
            let Ok(Some(last)) = timeline.last_cut().await else { continue };
            if succession::is_replacement_with(beginning.salt(), &last) {
                return Err(Overtaken(id).into());
            }
        }
        earlier.push((id, end));
    }
    Ok(earlier)
}
