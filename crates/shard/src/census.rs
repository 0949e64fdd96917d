//! Counts the entities whose state a build cannot read, by looking at every one.

use serde::{Deserialize, Serialize};
use twinrun_proto::admin::Page;
use twinrun_proto::deletion::{DELETED, TOMBSTONE};
use twinrun_proto::deployment::{Census, Unreadable};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, codec};

use crate::in_place;
use crate::tables::Tables;

/// This bounds how long one page keeps the leader from its other work. A part has up to 1,792 rows.
const PARTS_PER_PAGE: usize = 32;

/// A part that grows moves rows only to a new last one, so none is missed. Those may count twice.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// Each replica divides the rows into parts in its own way, so another leader starts again.
    term: u64,
    part: usize,
    found: Vec<Unreadable>,
}

/// `after` is the `next` of the page before, or empty. Only the last page has items.
pub fn page(
    tables: &mut Tables,
    term: u64,
    census: &Census,
    after: &[u8],
) -> Result<Page<Unreadable>, Damaged> {
    let cursor = codec::decode(after).ok().filter(|it: &Cursor| it.term == term);
    let Cursor { part: first, mut found, .. } = cursor.unwrap_or_default();
    let (layout, end) = (tables.layout()?, first.saturating_add(PARTS_PER_PAGE));
    let is_readable = |key: &[u8], schema| {
        census.readable.iter().any(|(kind, latest)| {
            schema <= *latest
                && key.strip_prefix(kind.as_bytes()).is_some_and(|it| it.starts_with(b"/"))
        })
    };
    for part in first..end {
        let exists = tables.store.visit_state(part, &mut |key, value| {
            if let Some(record) = in_place::record(&mut in_place::Cursor(value))
                && record.schema != TOMBSTONE
                && let schema = record.schema & !DELETED
                && !is_readable(key, schema)
                && let Some(entity) = str::from_utf8(key).ok().and_then(|it| it.parse().ok())
                && layout.owns(&entity)
                && !census.except.is_some_and(|trial| trial.covers(&entity))
            {
                count(&mut found, entity, schema);
            }
        })?;
        if !exists {
            return Ok(Page { items: found, next: None, owned: layout.owned });
        }
    }
    let next = Some(codec::encode(&Cursor { term, part: end, found }));
    Ok(Page { items: Vec::new(), next, owned: layout.owned })
}

fn count(found: &mut Vec<Unreadable>, entity: Entity, schema: u32) {
    match found.iter_mut().find(|it| it.schema == schema && it.example.kind() == entity.kind()) {
        Some(group) => group.count += 1,
        None => found.push(Unreadable { example: entity, schema, count: 1 }),
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::BuildId;
    use twinrun_proto::outcome::Ending;
    use twinrun_proto::request::Record;
    use twinrun_proto::view::Trial;

    use super::*;
    use crate::rig::{Rig, request};

    #[test]
    fn it_counts_each_later_schema_and_unknown_type_and_starts_again_for_another_leader() {
        let mut rig = Rig::new();
        let stored = [("card/a", 1), ("card/b", 2), ("card/c", 3), ("card/d", 3), ("cards/a", 1)];
        for (entity, schema) in
            stored.into_iter().chain([("card/e", TOMBSTONE), ("card/f", DELETED | 2)])
        {
            let entity = entity.parse().unwrap();
            let mut commit = rig.commit(&entity);
            commit.record = Record::new(&entity, 1, schema, rig.now, "{}".into());
            let turn = rig.turn(&request(&entity, "key").subject, Ending::Commit(commit));
            rig.apply(vec![turn]);
        }
        let mut found = |except, after: &[u8]| {
            let census = Census { readable: [("card".into(), 2)].into(), except };
            let items = page(&mut rig.state.tables, 2, &census, after).unwrap().items;
            Vec::from_iter(items.iter().map(|it| format!("{} {}", it.count, it.example)))
        };
        assert_eq!(found(None, &[]), ["2 card/c", "1 cards/a"]);
        assert!(found(Some(Trial { build: BuildId(1), percent: 100 }), &[]).is_empty());
        let past_the_rows = |term| codec::encode(&Cursor { term, part: 1, found: Vec::new() });
        assert!(found(None, &past_the_rows(2)).is_empty());
        assert_eq!(found(None, &past_the_rows(1)).len(), 2);
    }
}
