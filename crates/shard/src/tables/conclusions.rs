//! The rows that say how clients' invocations ended.
//!
//! A dated key's row is in [`Table::DatedIds`], with two exceptions that are in [`Table::Ids`] for good:
//! an earlier release wrote it, or its invocation was suspended until the key had expired.
//! Such a release took keys of any date, so every lookup tries both tables.

use smallvec::SmallVec;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::reach::HandlerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, codec};

use super::{Tables, WARM_KEYS};
use crate::address::{Address, EntityRef, IdRef};
use crate::rows::{Bar, IdRow, KeyRow};
use crate::sum::row_digest;

impl Tables {
    pub fn conclusion(
        &mut self,
        entity: &Entity,
        key: KeyId,
    ) -> Result<Option<Conclusion>, Damaged> {
        Ok(match self.key_row(entity, key)? {
            Some(KeyRow::Ended(conclusion, ..)) => Some(conclusion),
            Some(KeyRow::Barred(_)) | None => None,
        })
    }

    /// If not, [`Self::key_row`] would find none, and this says so sooner.
    #[inline]
    pub fn may_have_key_row(&mut self, key: KeyId) -> Result<bool, Damaged> {
        Ok(self.read_id_row(&IdRef::new(key, self.hasher), |_| ())?.is_some())
    }

    pub fn key_row(&mut self, entity: &Entity, key: KeyId) -> Result<Option<KeyRow>, Damaged> {
        let found = self.sized_key_row(key)?.map(|(row, _)| row);
        Ok(found.filter(|_| self.faults.chance(FaultKind::ForgetId, Some(entity)).is_none()))
    }

    /// A key's conclusion, with the length of its row.
    pub(crate) fn sized_conclusion(
        &mut self,
        key: KeyId,
    ) -> Result<Option<(Conclusion, usize)>, Damaged> {
        Ok(match self.sized_key_row(key)? {
            Some((KeyRow::Ended(conclusion, ..), bytes)) => Some((conclusion, bytes)),
            Some((KeyRow::Barred(_), _)) | None => None,
        })
    }

    fn sized_key_row(&mut self, key: KeyId) -> Result<Option<(KeyRow, usize)>, Damaged> {
        let read = |row: &[u8]| Ok((KeyRow::decode(row)?, row.len()));
        let found = self.read_id_row(&IdRef::new(key, self.hasher), read)?.transpose()?;
        // An outcome that is kept for good has not replaced the bar in the other table.
        if key.date.is_some() && matches!(found, Some((KeyRow::Barred(_), _))) {
            return Ok(self.sized_key_row(KeyId { date: None, ..key })?.or(found));
        }
        Ok(found)
    }

    /// As [`Self::key_row`], and quick for a key that has none.
    #[inline]
    pub(crate) fn key_row_in_place(
        &mut self,
        entity: EntityRef,
        id: &IdRef,
    ) -> Result<Option<KeyRow>, Damaged> {
        match self.read_id_row(id, |_| ())? {
            Some(()) => self.key_row(&entity.to_entity(), id.key_id()),
            None => Ok(None),
        }
    }

    /// Replaces any row that the key has in its own table.
    pub(crate) fn put_bar(
        &mut self,
        entity: &Entity,
        key: KeyId,
        bar: &Bar,
    ) -> Result<(), Damaged> {
        let (request, end) = (bar.exempt, End::Cancelled);
        let conclusion = Conclusion { request, attempts: 0, end, orphans: Vec::new() };
        let mut row = Vec::from(codec::encode(&conclusion));
        row.extend(bar.handlers.iter().flat_map(|handler| handler.0));
        row.extend(self.locate(entity).seal.0.to_le_bytes());
        let id = IdRef::new(key, self.hasher);
        self.put_raw(id.table(), id.key().bytes, Some(&row))
    }

    /// [Fetches](twinrun_proto::disk::Store::fetch) all that the lookups of these keys will read.
    pub fn fetch_conclusions(&mut self, keys: impl Iterator<Item = KeyId>) -> Result<u64, Damaged> {
        let mut ids = Vec::from_iter(keys.map(|key| IdRef::new(key, self.hasher)));
        for at in 0..ids.len() {
            if ids[at].date.is_some() {
                ids.push(self.without_date(&ids[at]));
            }
        }
        let keys = Vec::from_iter(ids.iter().map(|id| (id.table(), id.key())));
        Ok(self.store.fetch(&keys, &Default::default()))
    }

    /// Brings these keys' rows into the processor's cache together.
    pub fn warm_conclusions(&mut self, keys: impl Iterator<Item = KeyId>) {
        let hasher = self.hasher;
        self.warm_ids(keys.map(|key| IdRef::new(key, hasher)));
    }

    pub(crate) fn warm_ids(&mut self, ids: impl Iterator<Item = IdRef>) {
        let [mut undated, mut dated] = <[SmallVec<[u64; 2 * WARM_KEYS]>; 2]>::default();
        for id in ids {
            if id.date.is_some() {
                dated.push(id.hash);
                // A new dated key is looked for in the other table too.
                undated.push(self.without_date(&id).hash);
            } else {
                undated.push(id.hash);
            }
        }
        for (table, hashes) in [(Table::Ids, &undated), (Table::DatedIds, &dated)] {
            if !hashes.is_empty() {
                self.warm_hashed(table, hashes);
            }
        }
    }

    /// Writes the row of a client's invocation that has ended, in an entry of this version.
    pub(crate) fn insert_conclusion(
        &mut self,
        version: Version,
        (entity, key): (&Entity, KeyId),
        handler: Option<HandlerId>,
        conclusion: &Conclusion,
    ) -> Result<(), Damaged> {
        // A cancellation that named a handler would leave the key to the others.
        let handler = handler.filter(|_| conclusion.end != End::Cancelled);
        let of = (self.locate(entity), &IdRef::new(key, self.hasher));
        self.insert_conclusion_with(version, of, (handler, true), |out| {
            codec::encode_into(conclusion, out)
        })?;
        Ok(())
    }

    /// The same, for a conclusion whose encoding `write` appends. Returns that encoding.
    #[inline]
    pub(crate) fn insert_conclusion_with(
        &mut self,
        version: Version,
        (entity, id): (EntityRef, &IdRef),
        (handler, may_be_barred): (Option<HandlerId>, bool),
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<&[u8], Damaged> {
        let is_kept_for_good = id.date.is_some()
            && (version < Version::DATED_KEYS || self.has_expired(id.key_id())?);
        let id = if is_kept_for_good { &self.without_date(id) } else { id };
        let name = entity.seal.0.to_le_bytes();
        let tail = if version >= Version::DELETIONS { &name } else { IdRow::offset_in(&name) };
        let Address { table, key, seal } = Address::new(id.table(), id.key());
        let bar = match may_be_barred {
            true => self.read(table, id.key(), |row| match row.map(KeyRow::decode) {
                Some(Ok(KeyRow::Barred(bar))) => Some((row_digest(seal, row), bar.handlers)),
                _ => None,
            })?,
            false => None,
        };
        let (bar, mut barred) = bar.unwrap_or_default();
        // A host may have committed a call whose delegation a forced recovery has lost.
        barred.retain(|it| Some(*it) != handler);
        let handler = handler.filter(|_| version >= Version::HANDLERS_OF_KEYS);
        // The first handler of a row is taken for the one that used the key.
        let barred = if handler.is_some() { &barred[..] } else { &[] };
        let handler = handler.as_ref().map_or(&[][..], |it| &it.0);
        let row = self.overlay.put(table, key, |out| {
            write(out);
            out.extend_from_slice(handler);
            out.extend(barred.iter().flat_map(|it| it.0));
            out.extend_from_slice(tail);
        });
        let digest = row_digest(seal, Some(row));
        self.sum.replace(bar, digest);
        id.date.inspect(|date| self.dated_changes.note(*date, bar, digest));
        Ok(&row[..row.len() - handler.len() - size_of_val(barred) - tail.len()])
    }

    #[inline]
    fn read_id_row<T>(
        &mut self,
        id: &IdRef,
        look: impl Fn(&[u8]) -> T,
    ) -> Result<Option<T>, Damaged> {
        let found = self.read(id.table(), id.key(), |row| row.map(&look))?;
        let Some(date) = id.date else { return Ok(found) };
        let window = self.key_window()?;
        let found = found.filter(|_| date >= window.dropped_by_parent);
        if found.is_some() {
            return Ok(found);
        }
        self.read(Table::Ids, self.without_date(id).key(), |row| row.map(look))
    }

    fn without_date(&self, id: &IdRef) -> IdRef {
        IdRef::new(KeyId { id: id.id, date: None }, self.hasher)
    }
}
