//! A lookup as its caller writes it, and as each shard is asked it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::values::{self, AFTER_ALL};
use super::{Definition, IndexId, split_entity};
use crate::disk::Direction;
use crate::limits::{INDEX_ENTRY_BYTES, INDEX_FIELDS, LOOKUP_ENTRIES};
use crate::names::check_identifier;
use crate::slots::SlotRange;
use crate::{Entity, Name, Timestamp, json};

/// Which entries of an index to find. By default those are all, in ascending order, 100 a page.
#[derive(Clone, Debug)]
#[must_use]
pub struct IndexLookup {
    kind: Name,
    index: Name,
    prefix: Vec<u8>,
    prefix_values: usize,
    from: Option<Vec<u8>>,
    before: Option<Vec<u8>>,
    direction: Direction,
    limit: u32,
    /// The first mistake in the values that it was given.
    mistake: Option<BadLookup>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadLookup(String);

impl IndexLookup {
    pub fn new(entity_type: &str, index: &str) -> Self {
        let (prefix, prefix_values, from, before, direction, mistake) = Default::default();
        let (kind, index, limit) = (entity_type.into(), index.into(), 100);
        Self { kind, index, prefix, prefix_values, from, before, direction, limit, mistake }
    }

    /// The values of the first fields, as a tuple or a list. One value may stand by itself.
    pub fn prefix(mut self, values: impl Serialize) -> Self {
        let list = json::encode(&values).unwrap_or_default();
        let values: Vec<&RawValue> = serde_json::from_slice(&list)
            .or_else(|_| serde_json::from_slice(&list).map(|one| vec![one]))
            .unwrap_or_else(|_| vec![RawValue::NULL]);
        self.prefix_values = values.len();
        self.prefix = values.iter().flat_map(|it| self.encoded("prefix", it)).collect();
        self
    }

    /// The field after the prefix has this value or a later one.
    pub fn from(mut self, value: impl Serialize) -> Self {
        self.from = Some(self.encoded("from", &value));
        self
    }

    /// The field after the prefix has an earlier value than this.
    pub fn before(mut self, value: impl Serialize) -> Self {
        self.before = Some(self.encoded("before", &value));
        self
    }

    pub fn descending(self) -> Self {
        Self { direction: Direction::Descending, ..self }
    }

    /// The most entries in a page.
    pub fn limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    fn encoded(&mut self, what: &str, value: &impl Serialize) -> Vec<u8> {
        let (text, mut encoded) = (json::encode(value).unwrap_or_default(), Vec::new());
        if str::from_utf8(&text).ok().and_then(|it| values::put(it, &mut encoded)).is_none() {
            let why = format!("each value of `{what}` must be a text, a number or a boolean");
            self.mistake.get_or_insert(BadLookup(why));
        }
        encoded
    }

    /// What each shard is asked for the first page.
    pub fn to_ask(&self) -> Result<IndexAsk, BadLookup> {
        let Self { kind, index, prefix, from, before, direction, limit, .. } = self.clone();
        let names = check_identifier("entity type", &kind).and(check_identifier("index", &index));
        names.map_err(|it| BadLookup(it.to_string()))?;
        self.mistake.clone().map_or(Ok(()), Err)?;
        self.check_fields(INDEX_FIELDS)?;
        let bounds = [from.unwrap_or_default(), before.unwrap_or(vec![AFTER_ALL])];
        if bounds.iter().any(|it| prefix.len() + it.len() > INDEX_ENTRY_BYTES + 1) {
            let why = format!("the values are over an entry's limit of {INDEX_ENTRY_BYTES} bytes");
            return Err(BadLookup(why));
        } else if !(1..=LOOKUP_ENTRIES).contains(&limit) {
            return Err(BadLookup(format!("the limit must be 1 to {LOOKUP_ENTRIES}")));
        }
        let [start, end] = bounds.map(|bound| [&prefix[..], &bound].concat().into());
        Ok(IndexAsk { kind, index, id: None, places: start..end, direction, limit })
    }

    /// Fails if it has values for more fields than so many.
    pub fn check_fields(&self, fields: usize) -> Result<(), BadLookup> {
        let given = self.prefix_values + usize::from(self.from.is_some() || self.before.is_some());
        if given <= fields {
            return Ok(());
        }
        let index = &self.index;
        Err(BadLookup(format!(
            "the lookup has values for {given} fields, and {index} has no more than {fields}"
        )))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct IndexEntry {
    pub entity: Entity,
    /// The JSON of each of the index's fields.
    pub values: Vec<Box<RawValue>>,
}

impl IndexEntry {
    /// `None` if no entry can be at this [place](super::put_place).
    pub fn at(place: &[u8]) -> Option<Self> {
        let (values, entity) = split_entity(place)?;
        let values = values::to_json(values)?.into_iter().map(RawValue::from_string);
        Some(Self { entity: entity.parse().ok()?, values: values.collect::<Result<_, _>>().ok()? })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct IndexPage {
    pub entries: Vec<IndexEntry>,
    /// The cursor of the next page. A page may be short, or even empty, and still have one.
    pub next: Option<String>,
    /// If this is false, some entities have not been given their entries, and may be missing.
    pub complete: bool,
    /// As the build that wrote the entries defines the index.
    pub fields: Vec<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexAsk {
    pub kind: Name,
    pub index: Name,
    /// With none, the shard takes the definition that it has last been written by.
    pub id: Option<IndexId>,
    pub places: Range<Bytes>,
    pub direction: Direction,
    pub limit: u32,
}

impl IndexAsk {
    /// Whether its names and places have no more than the lengths that a lookup can give them.
    pub fn is_bounded(&self) -> bool {
        let longest = 2 * (INDEX_ENTRY_BYTES + crate::limits::KEY_BYTES);
        [&self.kind, &self.index].iter().all(|it| check_identifier("name", it).is_ok())
            && self.places.start.len().max(self.places.end.len()) <= longest
    }
}

/// One shard's part of a page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardEntries {
    /// Of the first entries that were asked for, in the order asked for.
    pub places: Vec<Bytes>,
    /// More may follow this place, which need not be any entry's.
    pub last: Option<Bytes>,
    /// The index that those are of. With none, the shard has never had an entry under that name.
    pub id: Option<IndexId>,
    /// Whether each of its entities of that type has its entries in that index.
    pub is_complete: bool,
    /// The definition that it has last been written by, and since when.
    pub latest: Option<(Timestamp, Definition)>,
    /// The slots that the answer covers.
    pub owned: Option<SlotRange>,
}
