//! Counts the entities whose state a build cannot read, by looking at every one.

use twinrun_proto::Entity;
use twinrun_proto::deletion::{DELETED, TOMBSTONE};
use twinrun_proto::deployment::{Census, Unreadable};
use twinrun_proto::disk::{Damaged, Table, Task};

use crate::in_place;
use crate::tables::Tables;

impl Tables {
    pub fn census(&mut self, census: Census) -> Result<Box<dyn Task<Vec<Unreadable>>>, Damaged> {
        let (layout, Census { readable, except }) = (self.layout()?, census);
        let is_readable = move |key: &[u8], schema| {
            readable.iter().any(|(kind, latest)| {
                schema <= *latest
                    && key.strip_prefix(kind.as_bytes()).is_some_and(|it| it.starts_with(b"/"))
            })
        };
        self.gather_checked(move |found, table, key, value| {
            if table == Table::State
                && let Some(record) = in_place::record(&mut in_place::Cursor(value))
                && record.schema != TOMBSTONE
                && let schema = record.schema & !DELETED
                && !is_readable(key, schema)
                && let Some(entity) = str::from_utf8(key).ok().and_then(|it| it.parse().ok())
                && layout.owns(&entity)
                && !except.is_some_and(|trial| trial.covers(&entity))
            {
                count(found, entity, schema);
            }
        })
    }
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
    use crate::rig::{Rig, finish, request};

    #[test]
    fn it_counts_each_later_schema_and_unknown_type() {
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
        let mut found = |except| {
            let census = Census { readable: [("card".into(), 2)].into(), except };
            let mut task = rig.state.tables.census(census).unwrap();
            let items = finish(|| task.poll()).unwrap();
            Vec::from_iter(items.iter().map(|it| format!("{} {}", it.count, it.example)))
        };
        assert_eq!(found(None), ["2 card/c", "1 cards/a"]);
        assert!(found(Some(Trial { build: BuildId(1), percent: 100 })).is_empty());
    }
}
