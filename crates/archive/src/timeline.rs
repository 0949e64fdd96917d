//! One timeline's folder in an archive.
//!
//! An object is its format's version, its own name, its content, and a seal over those. The name
//! includes the timeline, so an intact object in the wrong place is refused too.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use object_store::PutMode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_keeper::image::Head;
use twinrun_proto::archive::CutMark;
use twinrun_proto::{Seal, TimelineId, codec};

use crate::Location;
use crate::layout::{
    CUT_LEVELS, CUTS, Cut, FAN_OUT, HEARTBEAT, OLDEST_CUT, Record, identity_name, record_name,
};

const FORMAT: u32 = 1;

/// The storage has answered, and the object is not what was written under its name.
#[derive(Debug)]
pub struct NotIntact(String);

impl std::fmt::Display for NotIntact {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// What is wrong with an object that the archive must have.
pub enum Flaw {
    Missing,
    Damaged,
}

#[derive(Clone)]
pub struct Timeline {
    pub location: Location,
    pub id: TimelineId,
}

impl Timeline {
    /// The same timeline, whose writes and listings fail anywhere but in the archive with this ID.
    pub fn bound_to(&self, archive_id: u32) -> Self {
        Self {
            location: self.location.requiring(self.path(&identity_name(archive_id))),
            id: self.id,
        }
    }

    /// The same timeline, whose reads outlast a passing error.
    #[must_use]
    pub fn patient(self) -> Self {
        Self { location: self.location.patient(), ..self }
    }

    /// Whether it is bound to the archive that this cut was written to.
    pub fn is_archive_of(&self, cut: CutMark) -> bool {
        self.location.requires(&self.path(&identity_name(cut.archive_id)))
    }

    pub fn show(&self, name: &str) -> String {
        self.location.show(&self.path(name))
    }

    /// Returns false if the object exists. That may be by this very call, if it was repeated on its way.
    pub async fn create(&self, name: &str, content: &impl Serialize) -> anyhow::Result<bool> {
        self.put(name, content, PutMode::Create).await
    }

    /// Returns once the object has been read back intact. Whoever writes this name must give this content.
    pub async fn store(&self, name: &str, content: &impl Serialize) -> anyhow::Result<()> {
        self.create(name, content).await?;
        match self.examine::<()>(name).await? {
            Ok(_) => return Ok(()),
            // It would otherwise be in the way of every further try.
            Err(Flaw::Damaged) => self.replace(name, content).await?,
            Err(Flaw::Missing) => {}
        }
        bail!("{} did not read back as it was written", self.show(name))
    }

    pub async fn replace(&self, name: &str, content: &impl Serialize) -> anyhow::Result<()> {
        self.put(name, content, PutMode::Overwrite).await.map(drop)
    }

    pub async fn list(&self, folder: &str) -> anyhow::Result<Vec<String>> {
        self.location.list(&self.path(folder)).await
    }

    pub async fn delete(&self, names: impl Iterator<Item = String>) -> anyhow::Result<()> {
        self.location.delete(names.map(|name| self.path(&name)).collect()).await
    }

    /// Deletes the objects anywhere under `folder` that `picks` by the rest of their names.
    pub async fn delete_under(
        &self,
        folder: &str,
        picks: impl Fn(&str) -> bool + Send + 'static,
    ) -> anyhow::Result<()> {
        self.location.delete_under(&self.path(folder), picks).await
    }

    /// Says that the log up to this cut is being uploaded.
    pub async fn beat(&self, cut: u64) -> anyhow::Result<()> {
        self.replace(HEARTBEAT, &(cut, rand::random::<u64>())).await
    }

    /// Some servers ignore the condition, and would let an archiver write over a fence.
    pub async fn check_conditional_writes(&self) -> anyhow::Result<()> {
        self.create(HEARTBEAT, &(0u64, 0u64)).await?;
        ensure!(
            !self.create(HEARTBEAT, &(0u64, 0u64)).await?,
            "the storage ignores `If-None-Match`, as it let {} be created twice",
            self.show(HEARTBEAT)
        );
        Ok(())
    }

    pub async fn read<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        self.find(name).await?.with_context(|| format!("{} is missing", self.show(name)))
    }

    pub async fn find<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<Option<T>> {
        let Some(sealed) = self.find_intact(name).await? else { return Ok(None) };
        let (_, _, content): (u32, &str, T) =
            codec::decode(&sealed).with_context(|| self.damaged(name))?;
        Ok(Some(content))
    }

    /// Checks a whole object, and gives the start of its content with its size. The outer error says nothing of it.
    pub async fn examine<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> anyhow::Result<Result<(T, usize), Flaw>> {
        Ok(match self.find_intact(name).await {
            Ok(Some(sealed)) => codec::decode_start::<(u32, &str, T)>(&sealed)
                .map(|(_, _, content)| (content, sealed.len()))
                .ok_or(Flaw::Damaged),
            Ok(None) => self.location.check_place().await.map(|()| Err(Flaw::Missing))?,
            Err(error) => error.downcast().map(|NotIntact(_)| Err(Flaw::Damaged))?,
        })
    }

    /// The object without its seal.
    async fn find_intact(&self, name: &str) -> anyhow::Result<Option<Bytes>> {
        let (path, shown) = (self.path(name), self.show(name));
        let Some(object) = self.location.get(&path).await? else { return Ok(None) };
        let damaged = || self.damaged(name);
        let (sealed, seal) = object.split_last_chunk().with_context(damaged)?;
        ensure!(Seal::of_bytes(sealed).0.to_le_bytes() == *seal, damaged());
        let (format, written_as): (u32, &str) =
            codec::decode_start(sealed).with_context(damaged)?;
        ensure!(format <= FORMAT, "{shown} has format {format}; run a newer build");
        ensure!(
            written_as == path,
            NotIntact(format!("{shown} is foreign: it was written as {written_as}"))
        );
        Ok(Some(object.slice_ref(sealed)))
    }

    fn damaged(&self, name: &str) -> NotIntact {
        NotIntact(format!("{} is damaged", self.show(name)))
    }

    pub async fn cut(&self, number: u64) -> anyhow::Result<Cut> {
        let name = record_name(number);
        match self.read(&name).await? {
            Record::Cut(cut) => Ok(cut),
            Record::Fence => bail!("{} is a fence, and yet cuts follow it", self.show(&name)),
        }
    }

    /// With its number.
    pub async fn last_record(&self) -> anyhow::Result<Option<(u64, Record)>> {
        let Some(number) = self.last_number().await? else { return Ok(None) };
        Ok(Some((number, self.read(&record_name(number)).await?)))
    }

    /// It is found by listing, as a search would take a missing record for the end.
    pub async fn last_number(&self) -> anyhow::Result<Option<u64>> {
        let mut unvisited = vec![(self.path(CUTS), 0, 0)];
        while let Some((folder, level, number)) = unvisited.pop() {
            if level == CUT_LEVELS {
                return Ok(Some(number));
            }
            let first = number.saturating_mul(FAN_OUT.pow(CUT_LEVELS - level));
            let mut names = self.list_records(&folder, first).await?;
            names.sort_unstable();
            unvisited.extend(names.iter().filter_map(|name| {
                let digits = u64::from(name.parse::<u32>().ok()?);
                Some((format!("{folder}/{name}"), level + 1, number * FAN_OUT + digits))
            }));
        }
        Ok(None)
    }

    /// Lists a folder whose records would begin with the number `first`.
    ///
    /// The library takes any page that comes with the status 200, such as a gateway's, for an empty listing.
    /// So that counts only if the storage also says that the folder's first record is missing.
    async fn list_records(&self, folder: &str, first: u64) -> anyhow::Result<Vec<String>> {
        let names = self.location.list(folder).await?;
        if !names.is_empty() {
            return Ok(names);
        }
        let doubt = || format!("cannot tell whether {} is empty", self.location.show(folder));
        let oldest = self.find(OLDEST_CUT).await.with_context(doubt)?.unwrap_or(1);
        let first = record_name(first.max(oldest));
        if self.location.get(&self.path(&first)).await?.is_none() {
            return Ok(names);
        }
        // It may have been written since.
        let names = self.location.list(folder).await?;
        ensure!(!names.is_empty(), "the storage lists nothing, and yet has {}", self.show(&first));
        Ok(names)
    }

    /// If the very last cut is not intact, this is the one before it.
    pub async fn last_cut(&self) -> anyhow::Result<Option<Cut>> {
        let Some(mut number) = self.last_number().await? else { return Ok(None) };
        if let Ok(Record::Fence) = self.read(&record_name(number)).await {
            number -= 1;
        }
        match self.cut(number).await {
            Err(error) if error.is::<NotIntact>() && number > 1 => self.cut(number - 1).await,
            cut => cut,
        }
        .map(Some)
    }

    /// Says what is wrong with the record after this cut, if that is there and is not intact.
    pub async fn damage_after(&self, cut: &Cut) -> anyhow::Result<Option<NotIntact>> {
        let found = self.find::<Record>(&record_name(cut.number + 1)).await;
        found.err().map(anyhow::Error::downcast).transpose()
    }

    /// The number that a fence has or would get, given the result of [`Self::last_cut`].
    pub async fn fence_number(&self, last: &Cut) -> anyhow::Result<u64> {
        Ok(last.number + 1 + u64::from(self.damage_after(last).await?.is_some()))
    }

    /// The names of one folder's objects that sort after `name`, which is in that folder.
    pub async fn names_after(&self, name: &str) -> anyhow::Result<Vec<String>> {
        self.location.list_after(&self.path(name)).await
    }

    async fn put(
        &self,
        name: &str,
        content: &impl Serialize,
        mode: PutMode,
    ) -> anyhow::Result<bool> {
        let (path, mut object) = (self.path(name), Vec::new());
        codec::encode_into(&(FORMAT, &path, content), &mut object);
        object.extend(Seal::of_bytes(&object).0.to_le_bytes());
        self.location.put(&path, object, mode).await
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.id)
    }
}

/// Those of the timeline's last cut, in the order of the shards.
pub async fn last_heads(location: Location, id: TimelineId) -> anyhow::Result<Vec<Head>> {
    let last = Timeline { location, id }.last_cut().await?;
    Ok(last.iter().flat_map(|cut| &cut.parts).map(|part| part.head).collect())
}

pub fn timeline_named(name: &str) -> Option<TimelineId> {
    u64::from_str_radix(name, 16).ok().map(TimelineId).filter(|id| id.to_string() == name)
}

pub async fn timelines(
    location: &Location,
    is_wanted: impl Fn(TimelineId) -> bool,
) -> anyhow::Result<Vec<Timeline>> {
    let mut names = location.list("").await?;
    // Keepers that restore on their own must come to the same findings.
    names.sort_unstable();
    let ids = names.iter().filter_map(|name| timeline_named(name)).filter(|id| is_wanted(*id));
    Ok(ids.map(|id| Timeline { location: location.clone(), id }).collect())
}

#[tokio::test]
async fn the_last_record_is_found_past_gaps_and_before_empty_folders() {
    let dir = tempfile::tempdir().unwrap();
    let location = Location::parse(dir.path().to_str().unwrap()).unwrap();
    let timeline = Timeline { location, id: TimelineId(7) };
    assert!(timeline.last_record().await.unwrap().is_none());
    std::fs::create_dir_all(dir.path().join(timeline.path("cuts/000009/000"))).unwrap();
    for number in [1, 999, 1000, 2_000_003] {
        assert!(timeline.create(&record_name(number), &Record::Fence).await.unwrap());
        assert!(!timeline.create(&record_name(number), &Record::Fence).await.unwrap());
        assert_eq!(timeline.last_record().await.unwrap().unwrap().0, number);
    }
}
