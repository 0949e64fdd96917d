//! Where the coins are, by an export and the bank's log.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde_json::Value;
use twinrun_client::{Ended, Error};
use twinrun_specimens::routed::{Coin, Hop};

use super::journeys::{Journey, Start};
use crate::site::{Export, Site};

pub fn coin_of(reference: &str) -> String {
    serde_json::from_str::<Coin>(reference).unwrap().name
}

/// The names of the coins that effects carry.
pub fn in_effects(export: &Export) -> Vec<String> {
    let effects = export.all("effect").into_iter();
    effects.filter_map(|it| it["memo"]["reference"].as_str().map(coin_of)).collect()
}

/// For each coin, the pouches, sends and timers that have it.
pub fn places(export: &Export) -> BTreeMap<String, Vec<String>> {
    let mut places = BTreeMap::<_, Vec<_>>::new();
    let mut add = |coin: &Value, place: &Value| {
        if let Some(name) = coin["name"].as_str() {
            places.entry(name.into()).or_default().push(place.as_str().unwrap().into());
        }
    };
    for line in export.all("entity") {
        let coins = line["state"]["coins"].as_array().into_iter().flatten();
        coins.for_each(|coin| add(coin, &line["entity"]));
    }
    for line in [export.all("send"), export.all("timer")].concat() {
        add(&line["input"], &line["type"]);
    }
    places
}

/// No coin is missing or double while they are on their way.
pub fn assert_whole(export: &Export, site: &Site, journeys: &[Journey]) {
    let (places, mut elsewhere) = (places(export), in_effects(export));
    elsewhere.extend(site.payout_references().iter().map(|(_, reference)| coin_of(reference)));
    for Journey { coin, .. } in journeys {
        match places.get(&coin.name) {
            Some(places) => assert_eq!(places.len(), 1, "{} is in {places:?}", coin.name),
            None => assert!(elsewhere.contains(&coin.name), "{} is lost", coin.name),
        }
    }
}

/// Each coin is at its route's end, once. `unpaid` are those that were settled as not performed.
pub fn assert_arrived(export: &Export, site: &Site, journeys: &[Journey], unpaid: &[String]) {
    let mut places = places(export);
    for (_, reference) in site.payout_references() {
        places.entry(coin_of(&reference)).or_default().push("bank".into());
    }
    let astray = Vec::from_iter(journeys.iter().filter_map(|journey| {
        let (name, found) = (&journey.coin.name, places.remove(&journey.coin.name));
        let is_right = match found.as_deref() {
            Some([place]) if place == "bank" => journey.is_paid_out(),
            Some([place]) if *place == journey.last_pouch() => {
                !journey.is_paid_out() || unpaid.contains(name)
            }
            _ => false,
        };
        (!is_right).then(|| format!("{name} is in {found:?}"))
    }));
    assert!(astray.is_empty(), "{} are astray: {}", astray.len(), astray.join(", "));
}

/// Each call has committed once, and a repeat says so.
pub fn assert_true_answers(site: &Site, journeys: &[Journey]) {
    let repeat = async |journey: &Journey| {
        let calls = journey.calls();
        for (version, call) in (1..).zip(&calls) {
            let is_last = version == calls.len() as u64;
            let bounces = is_last && journey.coin.route.first() == Some(&Hop::Bounce);
            let is_erased = !is_last && journey.start == Start::Deletion;
            let answer = site.client.invoke::<Value>(call.clone()).await;
            let is_true = match &answer {
                Ok(Ended::Committed(it)) => it.version == version && !bounces && !is_erased,
                Err(Error::Bounced(it)) => it.version == version && bounces,
                Err(Error::ReplyErased { has_committed: true }) => is_erased,
                _ => false,
            };
            assert!(is_true, "call {version} of {} gets {answer:?}", journey.coin.name);
        }
    };
    for journeys in journeys.chunks(64) {
        site.runtime.block_on(join_all(journeys.iter().map(repeat)));
    }
}
