use super::log::ModelLog;
use super::*;
use crate::directory::{FORMAT, format_line};

/// Written by the last build of that format, and never to be made again.
pub const FORMAT_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/format-2");

#[test]
fn a_directory_of_format_2_opens_whole_and_grows() {
    let dir = copy_of(Path::new(FORMAT_2));
    let old_runs = files(dir.path(), ".run");
    let mut rows: Rows = numbered_rows(0..40).collect();
    let deleted = filler(0, 16);
    rows.remove(&(Table::Ids, deleted.clone()));
    rows.retain(|(table, _), _| *table < Table::History);

    let mut head = "format 2";
    for keys in [40..100, 100..200, 200..6000, 6000..6001] {
        let mut disk = lane(dir.path());
        assert_eq!(ModelLog::read(&mut *disk, SHARD).entries, [entry(1, 1, 100)]);
        let mut opened = disk.open(SHARD);
        assert_eq!(opened.head, Some(head.into()));
        assert_rows(&mut *opened.store, &rows);
        assert_eq!(opened.store.get(Table::Ids, &deleted), Ok(None));

        fill(&mut *opened.store, keys.clone(), &mut rows);
        head = "newest format";
        eventually(|| {
            save(&mut *opened.store, head);
            keys.end < 6000 || !old_runs.iter().any(|run| twinrun_files::exists(run).unwrap())
        });
    }
    assert_eq!(fs::read_to_string(dir.path().join("format")).unwrap(), format_line(FORMAT));
}
