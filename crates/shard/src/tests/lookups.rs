//! Lookups in an index, as a replica applies them.

use twinrun_proto::Seal;
use twinrun_proto::disk::LogId;
use twinrun_proto::index::IndexId;
use twinrun_proto::index::lookup::IndexLookup;

use crate::Applied;
use crate::entry::{Entry, IndexQuestion, IndexStep, Item};
use crate::rig::Rig;

#[test]
fn an_entry_is_put_off_once_however_many_lookups_it_has() {
    let mut rig = Rig::new();
    let owned = rig.state.tables.layout().unwrap().owned;
    let lookup = |merchant: u32| {
        let ask = IndexLookup::new("payment", "by_merchant").prefix(merchant).to_ask().unwrap();
        let (id, nonce) = (Some(IndexId(Default::default())), Seal(0));
        let question = IndexQuestion { ask, nonce, id, through: None, few_names_from: None, owned };
        Item::Index(IndexStep::Lookup(question.into()))
    };
    let (id, mut data) = (LogId { term: 1, index: rig.state.applied() + 1 }, Vec::new());
    let items = (0..20).map(lookup).collect();
    Entry { version: rig.version, at: rig.now, items }.encode_into(&mut data);
    let mut apply =
        || rig.state.try_apply((id, Seal(0)), &data, false).unwrap().map(Applied::digest);
    let [None, Some(digest)] = [apply(), apply()] else { panic!("it is not put off once") };
    rig.state.roll_back(id.index - 1);
    assert_eq!(rig.state.apply((id, Seal(0)), &data, false).unwrap().digest(), digest);
}
