//! The log with which a keeper carries on from a copy of a store.

use twinrun_proto::disk::{Ballot, LogId, LogWrite};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::proof::Place;
use twinrun_proto::stream::Epoch;
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, ShardId, Timestamp, codec, limits};
use twinrun_shard::Head;
use twinrun_shard::entry::{Entry, Item, Sending};
use twinrun_shard::rows::AfterCut;

/// Bounds how long one entry takes to apply, as a small item may rewrite a large row.
const ITEMS_PER_ENTRY: usize = 1024;

/// The log of a shard that is restored to `head`, whose store has these effects. `later` tells what
/// the old cluster went on to do.
///
/// The rows stay exactly as they were proven. What must change is logged, so the new replicas
/// change it as they would anything else, and vouch for the result themselves.
pub fn restored_log(
    shard: ShardId,
    head: &Head,
    effects: &[EffectKey],
    later: &[AfterCut],
    at: Timestamp,
) -> Vec<LogWrite> {
    let deletes = later.iter().any(|it| matches!(it, AfterCut::Deletion(_)));
    let later = [&AfterCut::Began].into_iter().chain(later);
    let later = later.map(|it| Item::RestoredLater(Box::new(it.clone())));
    let mut items = restored_items(head, effects, deletes, at).into_iter().chain(later);
    let entries = std::iter::repeat_with(|| next_entry(&mut items));
    log_after(shard, head.last_entry(), entries.take_while(|items| !items.is_empty()), at)
}

/// Like a leader's, it ends with the item that fills a batch, and so it fits a link.
fn next_entry(items: &mut impl Iterator<Item = Item>) -> Vec<Item> {
    let (mut entry, mut bytes) = (Vec::new(), 0);
    while bytes < limits::BATCH_BYTES
        && entry.len() < ITEMS_PER_ENTRY
        && let Some(item) = items.next()
    {
        bytes += codec::with_encoded(&item, <[u8]>::len);
        entry.push(item);
    }
    entry
}

/// Keepers that restore on their own must come to the same items.
fn restored_items(head: &Head, effects: &[EffectKey], deletes: bool, at: Timestamp) -> Vec<Item> {
    let mut effects = effects.to_vec();
    effects.sort_unstable();
    // These items can post sends. In the old leader's epoch, those would have the IDs of sends that
    // the old cluster made after the cut, and their handlers' effects would have those sends' keys.
    let epoch = Epoch(Seal::of(&(head.encode(), at)).0.max(1));
    let begin = (deletes || !effects.is_empty()).then_some(Item::Sending(Sending::Epoch(epoch)));
    begin.into_iter().chain(effects.into_iter().map(Item::Restored)).collect()
}

/// Entries in a term of their own, which the first leader commits along with its first.
fn log_after(
    shard: ShardId,
    last: LogId,
    entries: impl Iterator<Item = Vec<Item>>,
    at: Timestamp,
) -> Vec<LogWrite> {
    let term = last.term + 1;
    let append = |(index, items)| {
        let write =
            |data: &mut _| Entry { version: Version::RELEASE_0_7, at, items }.encode_into(data);
        let place = Place { shard, term, index };
        LogWrite::Append(vec![twinrun_replication::entry::build(
            place,
            &Default::default(),
            0,
            write,
        )])
    };
    let ballot = LogWrite::Ballot(Ballot { term, disk: 0 });
    [ballot].into_iter().chain((last.index + 1..).zip(entries).map(append)).collect()
}

#[test]
fn what_a_restore_sends_has_ids_that_the_old_cluster_never_gave_out() {
    let effects = [EffectKey::new(ShardId(0), twinrun_proto::InvocationId([1; 16]), 0)];
    let epoch = |taken| match restored_items(&Head::default(), &effects, false, Timestamp(taken))[..]
    {
        [Item::Sending(Sending::Epoch(epoch)), Item::Restored(_)] => epoch,
        _ => panic!("the sends would go on in the old leader's epoch"),
    };
    assert!(epoch(1) == epoch(1) && epoch(1) != epoch(2) && epoch(1) != Epoch::RELEASED);
}

#[test]
fn every_entry_fits_a_link_however_large_the_later_effects_are() {
    use twinrun_proto::effect::Effect;

    // These bytes cannot be compressed.
    let noise = (0..limits::BODY_BYTES as u64 / 8).flat_map(|it| Seal::of(&it).0.to_le_bytes());
    let (request, entity) = (noise.collect(), "account/ann".parse().unwrap());
    let (ordinal, service, timeout, on_outcome, on_orphan, memo, trace) = Default::default();
    let effect = Effect { ordinal, service, request, timeout, on_outcome, on_orphan, memo, trace };
    let key = EffectKey::new(ShardId(0), twinrun_proto::InvocationId([1; 16]), 0);
    let stage = twinrun_shard::rows::Stage::Open;
    let row = twinrun_shard::rows::EffectRow::new(key, (entity, None), effect, stage, Timestamp(1));
    let log = restored_log(ShardId(0), &Head::default(), &[], &vec![row.into(); 100], Timestamp(1));
    let mut total = 0;
    for write in log {
        let LogWrite::Append(entries) = write else { continue };
        assert!(entries[0].data.len() < limits::FRAME_BYTES / 2, "{}", entries[0].data.len());
        total += entries[0].data.len();
    }
    assert!(total > 100 * limits::BODY_BYTES);
}
