//! Divides cores among parties, so that none has much more work for each core than another.

use std::collections::BTreeMap;

/// A core changes hands only if that helps by this factor, as each change costs threads their caches.
const WORTHWHILE: f64 = 1.1;

/// The party that has each core.
pub struct Shares<P>(Vec<Option<P>>);

impl<P: Copy + Ord> Shares<P> {
    /// `first` has the first core for as long as it is a party.
    pub fn new(cores: usize, first: P) -> Self {
        Self((0..cores).map(|core| (core == 0).then_some(first)).collect())
    }

    pub fn of(&self, party: P) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |core| self.0[*core] == Some(party))
    }

    /// `work` is how many cores' time each party uses. There must be a core for each party.
    pub fn divide(&mut self, work: &BTreeMap<P, f64>) {
        self.0.iter_mut().for_each(|owner| _ = owner.take_if(|it| !work.contains_key(it)));
        while let Some((core, taker)) = self.next_move(work) {
            self.0[core] = Some(taker);
        }
    }

    fn next_move(&self, work: &BTreeMap<P, f64>) -> Option<(usize, P)> {
        let load_without = |fewer: usize| {
            move |(party, work): (&P, &f64)| match self.of(*party).count().saturating_sub(fewer) {
                0 => (f64::INFINITY, *party),
                cores => (work / cores as f64, *party),
            }
        };
        let by_load = |a: &(f64, P), b: &(f64, P)| a.0.total_cmp(&b.0);
        let (highest, taker) = work.iter().map(load_without(0)).max_by(by_load)?;
        let (lowest, giver) = work.iter().map(load_without(1)).min_by(by_load)?;
        let given = || self.of(giver).last().filter(|_| WORTHWHILE * lowest < highest);
        Some((self.0.iter().position(Option::is_none).or_else(given)?, taker))
    }
}

#[test]
fn cores_follow_the_work_and_stay_put_while_it_only_wavers() {
    let mut shares = Shares::new(8, 'm');
    let mut divide = |work: &[(char, f64)]| {
        shares.divide(&work.iter().copied().collect());
        shares.0.iter().flatten().collect::<String>()
    };
    assert_eq!(divide(&[('k', 4.0), ('m', 0.0), ('w', 2.9)]), "mwkkwkwk");
    assert_eq!(divide(&[('k', 3.4), ('m', 0.1), ('w', 3.5)]), "mwkkwkwk");
    assert_eq!(divide(&[('k', 1.5), ('m', 0.1), ('w', 5.0)]), "mwkkwwww");
    assert_eq!(divide(&[('m', 0.1), ('w', 5.0)]), "mwwwwwww");
    assert_eq!(divide(&[('k', 0.0), ('m', 0.1), ('w', 5.0)]), "mwwwwwwk");
}
