//! The index of coins, which must have just what the pouches have, whatever the operation has lost.

use twinrun_client::{IndexLookup, IndexPage};

use super::books;
use crate::site::{Export, Site, eventually};

fn page(site: &Site, lookup: &IndexLookup, cursor: Option<&str>) -> IndexPage {
    site.runtime.block_on(site.client.lookup(lookup, cursor)).unwrap()
}

/// No pouch may change meanwhile.
pub fn assert_agreed(site: &Site, export: &Export) {
    let ascending = IndexLookup::new("pouch", "by_coin").limit(37);
    eventually("the index is complete", || page(site, &ascending, None).complete);
    let mut expected = Vec::new();
    for (coin, pouches) in books::places(export) {
        expected.extend(pouches.into_iter().map(|pouch| (format!("{coin:?}"), pouch)));
    }
    // A late outcome or posting can leave a coin in a deleted pouch, which has no entries.
    expected.retain(|(_, pouch)| {
        let record = site.runtime.block_on(site.client.get_raw(&pouch.parse().unwrap()));
        !record.unwrap().unwrap().is_deleted()
    });
    assert!(expected.len() > 100);
    for lookup in [ascending.clone(), ascending.descending()] {
        let mut pages = vec![page(site, &lookup, None)];
        while let Some(next) = &pages[pages.len() - 1].next {
            pages.push(page(site, &lookup, Some(next)));
        }
        let entries = pages.iter().flat_map(|it| &it.entries);
        let found = entries.map(|it| (it.values[0].to_string(), it.entity.to_string()));
        assert_eq!(Vec::from_iter(found), expected);
        expected.reverse();
    }
}
