//! Decides which markers of cuts a lane acts on and passes on.
//!
//! # Why every flood ends
//!
//! Only a client's request makes a marker. A lane passes one on only if its number is higher than any that
//! the lane has heard from that origin, and those numbers are never forgotten. So each lane passes each marker
//! on at most once, however many are on the links and however late they come.
//!
//! A marker that a later one has overtaken counts as lost. That can only spoil its cut, which is checked.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use twinrun_proto::Seal;

use crate::env::Env;
use crate::peer::{Marker, MarkerOrigin};

/// Several lanes may be asked for one cut, and each then makes a marker. If this lane has forgotten the cut
/// when the second comes, it only takes the cut once more in vain.
const REMEMBERED_CUTS: usize = 1024;

#[derive(Default)]
pub struct Markers {
    highest: BTreeMap<MarkerOrigin, u64>,
    recent_cuts: VecDeque<Seal>,
}

impl Markers {
    pub fn has_heard_of(&self, cut: &impl Serialize) -> bool {
        self.recent_cuts.contains(&Seal::of(cut))
    }

    /// For a cut that a client has asked this lane for.
    pub fn make<K>(&self, env: &Env, cut: K) -> Marker<K> {
        let origin = (env.config.incarnation, env.config.lane);
        let next = self.highest.get(&origin).map_or(1, |last| last.saturating_add(1));
        // The clock keeps the numbers rising if this process is reverted with its memory.
        Marker { cut, origin, number: next.max(env.now.wall.0) }
    }

    /// Returns whether the lane must take this cut and pass its marker on.
    pub fn hear(&mut self, marker: &Marker<impl Serialize>) -> bool {
        let highest = self.highest.entry(marker.origin).or_default();
        let is_new = marker.number > std::mem::replace(highest, marker.number.max(*highest));
        if !is_new || self.has_heard_of(&marker.cut) {
            return false;
        }
        self.recent_cuts.push_front(Seal::of(&marker.cut));
        self.recent_cuts.truncate(REMEMBERED_CUTS);
        true
    }
}

#[test]
fn no_marker_is_passed_on_twice_although_its_cut_is_forgotten() {
    let (mut markers, origin) = (Markers::default(), (twinrun_proto::Incarnation(7), 0));
    for is_first_round in [true, false] {
        for number in 1..3 * REMEMBERED_CUTS as u64 {
            assert_eq!(markers.hear(&Marker { cut: number, origin, number }), is_first_round);
        }
    }
}
