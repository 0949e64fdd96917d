//! Finds the lowest head of many sorted lists.
//!
//! With hashes for keys, a heap mispredicts a branch at every level. This tree has none to predict.

use std::hint::select_unpredictable;

/// A head above the number of its list, which breaks ties.
type Entrant = u128;
const ENDED: Entrant = Entrant::MAX;

pub struct Tournament {
    /// The winner, and then the loser of each match. Match `n` is between the winners of matches
    /// `2n` and `2n + 1`, and the lists' heads stand in for the matches past the end.
    tree: Vec<Entrant>,
}

impl Tournament {
    /// `None` is the head of a list that has ended.
    pub fn new(heads: impl IntoIterator<Item = Option<u64>>) -> Self {
        let heads = heads.into_iter().enumerate().map(|(list, head)| entrant(head, list));
        let heads: Vec<_> = heads.collect();
        let mut tree = vec![ENDED; heads.len().max(1)];
        let mut winners = [&tree[..], &heads, &[ENDED]].concat();
        for at in (1..tree.len()).rev() {
            let (left, right) = (winners[2 * at], winners[2 * at + 1]);
            (winners[at], tree[at]) = (left.min(right), left.max(right));
        }
        tree[0] = winners[1];
        Self { tree }
    }

    /// The lowest head, and the first list that has it.
    #[inline]
    pub fn winner(&self) -> Option<(u64, usize)> {
        let winner = self.tree[0];
        (winner != ENDED).then_some(((winner >> 64) as u64, winner as u64 as usize))
    }

    /// Gives the winner's list its next head.
    #[inline]
    pub fn advance(&mut self, head: Option<u64>) {
        let list = self.tree[0] as u64 as usize;
        let mut winner = entrant(head, list);
        let mut at = (self.tree.len() + list) / 2;
        while at > 0 {
            let rival = self.tree[at];
            let better = select_unpredictable(rival < winner, rival, winner);
            (winner, self.tree[at]) = (better, rival ^ winner ^ better);
            at /= 2;
        }
        self.tree[0] = winner;
    }
}

#[inline]
fn entrant(head: Option<u64>, list: usize) -> Entrant {
    head.map_or(ENDED, |head| Entrant::from(head) << 64 | list as Entrant)
}
