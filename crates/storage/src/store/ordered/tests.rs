use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use tempfile::TempDir;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Hasher, STEM_BYTES, Table, Walk};

use super::*;
use crate::store::changes;
use crate::store::layers::{Layer, Layers, PerTable};
use crate::store::output::{Destination, Urgency};
use crate::store::recycler::Recycler;
use crate::store::run::Run;
use crate::store::run_writer::RunPlan;
use crate::volume::Volume;

type Model = BTreeMap<Bytes, Option<Bytes>>;
/// The keys and values, and the last key if the read was cut short.
type Found = (Vec<(Bytes, Bytes)>, Option<Bytes>);

const HASHER: Hasher = Hasher { seed: 1 };

struct Folder {
    volume: Arc<Volume>,
    recycler: Arc<Recycler>,
    dir: TempDir,
}

impl Folder {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let volume = Arc::new(Volume::new(dir.path()).unwrap());
        Self { recycler: Arc::new(Recycler::open(dir.path(), &volume).unwrap()), volume, dir }
    }

    fn write(&self, layers: &[Layer]) -> Arc<Run> {
        let Self { volume, recycler, dir } = self;
        let to = Destination { volume, recycler, dir: dir.path(), urgency: Urgency::Overdue };
        let leaves_out = &|_: &[u8], _: &[u8]| false;
        let plan = RunPlan {
            to,
            table: Table::Ordered,
            expected_bytes: 0,
            keeps_deletions: true,
            leaves_out,
        };
        plan.write(layers, HASHER).ok().unwrap().runs[0].clone()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.volume.close();
    }
}

/// Opens it as a restart would.
fn reopened(run: &Run) -> Result<Layer, Damaged> {
    Run::open(run.file.clone(), run.info.clone()).map(|bundle| Layer::Saved(bundle.into()))
}

fn changes(model: &Model) -> changes::Changes {
    let mut changes = changes::Changes::ordered();
    model.iter().for_each(|(key, value)| changes.push(HASHER.key(key), value.as_deref()));
    changes
}

fn frozen(model: &Model) -> Layer {
    Layer::Frozen(changes(model).into())
}

fn read(
    layers: &[Layer],
    recent: &Model,
    keys: &Range<Bytes>,
    walk: Walk,
) -> Result<Found, Damaged> {
    let mut tables = PerTable::<Vec<Layer>>::default();
    tables[Table::Ordered as usize] = layers.into();
    let (layers, keys) = (Layers::new(ShardId(0), HASHER, tables), std::slice::from_ref(keys));
    let found = Ranges::of(Table::Ordered, keys, walk, &changes(recent), &layers).read()?;
    Ok((found.rows.into_iter().map(|row| (row.key, row.value)).collect(), found.last))
}

fn expected(model: &Model, keys: &Range<Bytes>, walk: Walk) -> Found {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for (key, value) in walk.direction.along(model.iter()).filter(|(key, _)| keys.contains(*key)) {
        rows.extend(value.clone().map(|value| (key.clone(), value)));
        bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        if bytes >= walk.max_bytes {
            return (rows, Some(key.clone()));
        }
    }
    (rows, None)
}

fn stem(number: u64) -> Range<Bytes> {
    let stem = [&[1][..], &number.to_be_bytes()].concat();
    stem.clone().into()..[&stem[..], &[u8::MAX]].concat().into()
}

/// It has the even numbers' stems.
fn numbered(rows: u64) -> Model {
    (0..rows).map(|it| (stem(2 * it).start, Some(vec![7; 30].into()))).collect()
}

/// Many are equal, are prefixes of each other, or share a stem.
fn keys() -> impl Strategy<Value = Bytes> {
    let padded = |(head, tail): (Vec<u8>, Vec<u8>)| [head, vec![0; STEM_BYTES - 2], tail].concat();
    let long = (vec(0..3u8, 2), vec(0..4u8, 0..3)).prop_map(padded);
    prop_oneof![vec(0..4u8, 0..5), long].prop_map(Bytes::from)
}

fn ranges() -> impl Strategy<Value = Range<Bytes>> {
    let under = |key: Bytes| key.clone()..[&key[..], &[u8::MAX]].concat().into();
    prop_oneof![(keys(), keys()).prop_map(|(start, end)| start..end), keys().prop_map(under)]
}

fn models() -> impl Strategy<Value = Model> {
    let value = prop_oneof![4 => vec(any::<u8>(), 0..20), 1 => vec(any::<u8>(), 200..600)];
    btree_map(keys(), prop::option::of(value.prop_map(Bytes::from)), 0..150)
}

proptest! {
    #![proptest_config(crate::tests::seeded(60))]

    #[test]
    fn layers_and_their_merge_match_a_model_in_any_range(
        older in vec((models(), any::<bool>()), 1..5),
        recent in models(),
        reads in vec((ranges(), prop_oneof![1..2000usize, Just(usize::MAX)]), 20),
    ) {
        let (folder, mut model, mut layers) = (Folder::new(), Model::new(), Vec::new());
        for (changes, is_saved) in older {
            layers.push(match is_saved {
                true => reopened(&folder.write(&[frozen(&changes)])).unwrap(),
                false => frozen(&changes),
            });
            model.extend(changes);
        }
        let merged = [reopened(&folder.write(&layers)).unwrap()];
        model.extend(recent.clone());
        for (keys, max_bytes) in reads {
            let walks = [Direction::Ascending, Direction::Descending].map(|direction| Walk { direction, max_bytes });
            for (layers, walk) in [&layers[..], &merged].into_iter().flat_map(|it| walks.map(|walk| (it, walk))) {
                let found = read(layers, &recent, &keys, walk);
                prop_assert_eq!(found, Ok(expected(&model, &keys, walk)));
            }
        }
    }
}

#[test]
fn any_damaged_byte_of_the_file_is_noticed_by_a_pass_and_hides_no_row_from_a_search() {
    let (folder, model) = (Folder::new(), numbered(20));
    let run = folder.write(&[frozen(&model)]);
    for (at, byte) in (0..).zip(run.file.read(0..run.info.footer.end).unwrap()) {
        run.file.file.write_all_at(&[!byte], at).unwrap();
        if let Ok(layer) = reopened(&run).map(|it| [it]) {
            let search = |keys| read(&layer, &Model::new(), &keys, Walk::WHOLE);
            assert!(search(stem(0).start..stem(99).end).is_err(), "byte {at}");
            assert!(search(stem(10)).ok().is_none_or(|(rows, _)| rows.len() == 1), "byte {at}");
        }
        run.file.file.write_all_at(&[byte], at).unwrap();
    }
}

#[test]
fn a_range_reads_no_block_before_its_own() {
    let (folder, model) = (Folder::new(), numbered(800));
    let run = folder.write(&[frozen(&model)]);
    run.file.file.write_all_at(&vec![0; run.info.footer.start as usize * 8 / 10], 0).unwrap();
    let keys = stem(1500).start..stem(2000).end;
    let found = read(&[reopened(&run).unwrap()], &Model::new(), &keys, Walk::WHOLE);
    assert_eq!(found, Ok(expected(&model, &keys, Walk::WHOLE)));
}

#[test]
fn the_filters_rule_out_most_absent_stems_and_no_other() {
    let folder = Folder::new();
    let run = folder.write(&[frozen(&numbered(800))]);
    let may_have = |number: &u64| run.may_have(&stem(*number).start, &stem(*number).end).unwrap();
    assert_eq!((0..1600).step_by(2).filter(may_have).count(), 800);
    assert!((1..1600).step_by(2).filter(may_have).count() < 8);
}
