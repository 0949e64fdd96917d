//! The log with which a keeper carries on from a copy of a store.

use twinrun_proto::disk::{Ballot, LogId, LogWrite};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::proof::Place;
use twinrun_proto::stream::Epoch;
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, ShardId, Timestamp};
use twinrun_shard::Head;
use twinrun_shard::entry::{Entry, Item, Sending};
use twinrun_shard::rows::AfterCut;

/// Keeps each entry below a batch's size.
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
    let later = later.iter().map(|it| Item::RestoredLater(Box::new(it.clone())));
    let mut items = restored_items(head, effects, deletes, at).into_iter().chain(later);
    let entries = std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(ITEMS_PER_ENTRY)));
    log_after(shard, head.last_entry(), entries.take_while(|items| !items.is_empty()), at)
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
            |data: &mut _| Entry { version: Version::RELEASE_0_6, at, items }.encode_into(data);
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
