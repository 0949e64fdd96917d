//! Coins that travel through every kind of work to the bank, and through every disaster.
//!
//! Three rules judge them, and none knows how the cluster works:
//!
//! 1. Each coin is in one place, or an operator's list has it (`books`).
//! 2. The bank pays no coin twice (`books`).
//! 3. Every key gets a true answer (`keys`).

mod books;
mod handlers;
mod keys;
mod routes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use handlers::{Ask, Coin, Hop, Pouch};
pub(crate) use handlers::{coin_behind, coin_in, register};
pub(crate) use keys::Way;
use keys::{Act, Key};
use rand::Rng;
pub(crate) use routes::Leeway;
use twinrun_check::BankRequest;
use twinrun_client::{Answer, Error, Patience};
use twinrun_handler::State;
use twinrun_proto::admin::ParkedSend;
use twinrun_proto::commits::Cause;
use twinrun_proto::{Entity, Moment, Name};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::{PATIENT, random_gap, random_patience};
use crate::{Cluster, Failure};

const SECOND: Duration = Duration::from_secs(1);
const LATER_WAYS: [Way; 6] =
    [Way::Invoke, Way::Invoke, Way::Invoke, Way::Recall, Way::Cancel, Way::Query];

#[derive(Default)]
pub(crate) struct Coins {
    /// A coin has the number of the key that mints it.
    keys: Vec<Key>,
    pub leeway: Leeway,
    /// While this is set, clients ask for nothing else.
    pub are_alone: bool,
    pub losses: Vec<Loss>,
    /// The coins before this one have all stopped.
    first_moving: usize,
    /// Those that may have been on their way when the last forced recovery lost commits.
    exposed: Range<usize>,
    /// The coins that the list of sends has named.
    listed_sends: BTreeSet<usize>,
    /// How many more it has listed without their names.
    unnamed_sends: usize,
    /// The coins whose payouts were listed as conflicts.
    pub listed_payouts: BTreeSet<usize>,
}

/// A time from which commits may be lost.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loss {
    /// All that was acknowledged by then is kept.
    pub since: Moment,
    /// No later request is answered by a lost commit.
    pub until: Moment,
    pub remains: Remains,
    /// Whether an archive has every payout of that time.
    pub is_archived: bool,
}

/// What the cluster goes on from after a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remains {
    /// It has only proven entries.
    Cut,
    /// It may end in entries that a cut-off leader has logged alone.
    OneLog,
    /// So may the best of these, and they pass for disks that have lost nothing.
    TornCopies,
}

pub(crate) fn is_coin(payout: &BankRequest) -> bool {
    payout.account == Pouch::TYPE
}

fn entity(pouch: &str) -> Entity {
    Entity::new(Pouch::TYPE, pouch).expect("the simulator's names are valid")
}

impl Coins {
    pub fn note(
        &mut self,
        key: usize,
        way: Way,
        sent: Moment,
        came: Moment,
        result: Result<Answer, Error>,
    ) -> Result<(), Failure> {
        self.keys[key].note(way, sent, came, result).map_err(|why| Failure::new("Replies", why))
    }

    /// Call this after an audit.
    pub fn note_rest(&mut self) {
        self.first_moving = self.keys.len();
    }

    pub fn note_loss(&mut self, loss: Loss) {
        if loss.remains != Remains::Cut {
            self.exposed = self.first_moving..self.keys.len();
        }
        self.losses.push(loss);
    }

    fn note_listed(&mut self, line: &ParkedSend) {
        let Some(send) = &line.send else {
            return self.unnamed_sends += crate::lost_commits::size_of_range(line);
        };
        let cause = send.cause.as_deref().map(|it| Cause::parse(it, "").idempotency_key);
        let is_named =
            |it: &&Key| Some(&*it.key) == cause || it.act == Act::Delete && it.entity == send.to;
        match self.keys.iter().find(is_named) {
            Some(key) => _ = self.listed_sends.insert(key.ask.coin.id),
            None => self.unnamed_sends += 1,
        }
    }

    fn open_keys(&self) -> Vec<usize> {
        (0..self.keys.len()).filter(|key| !self.keys[*key].has_ended(&self.losses)).collect()
    }
}

impl Cluster {
    /// An operator has read this line, and takes it off the list.
    pub(crate) fn note_listed_coins(&mut self, line: &ParkedSend) {
        // The line of an undone split names no send, but all the entities whose sends may be torn.
        let is_covered = |key: &&Key| {
            let route = &key.ask.coin.route;
            let pouches = route.iter().filter_map(Hop::pouch).map(|it| entity(it));
            !route.is_empty()
                && pouches.chain([key.entity.clone()]).any(|it| self.is_kept_under(line, &it))
        };
        let Coins { keys, exposed, .. } = &self.record.coins;
        let covered = keys[exposed.clone()].iter().filter(is_covered);
        let covered = Vec::from_iter(covered.map(|key| key.ask.coin.id));
        self.record.coins.listed_sends.extend(covered);
        self.record.coins.note_listed(line);
    }

    /// Has `count` coins minted at random times between these two from now.
    pub(crate) fn mint_coins(&mut self, count: usize, from: Duration, to: Duration) {
        for _ in 0..count {
            let (id, dice) = (self.record.coins.keys.len(), &mut self.world.dice);
            let coin = Coin { id, route: routes::draw(dice, id, self.record.coins.leeway) };
            let (after, pouch) =
                (from + (to - from).mul_f32(dice.random()), routes::any_pouch(dice));
            let later = after + (SECOND / pick(dice, &[1, 10])).mul_f32(dice.random());
            self.add_key(Act::Mint, &pouch, coin.clone(), after);
            if let Some(Hop::Rest(pouch, _)) =
                coin.route.iter().find(|it| matches!(it, Hop::Rest(..)))
            {
                let act = if *pouch == routes::casket(id) { Act::Delete } else { Act::Release };
                self.add_key(act, pouch, Coin { id, route: Vec::new() }, later);
            }
        }
    }

    fn add_key(&mut self, act: Act, pouch: &str, coin: Coin, after: Duration) {
        let (call, is_dated) = (self.record.coins.keys.len(), self.world.dice.random());
        let key = if is_dated { self.dated_key(0) } else { Name::from(format!("call {call}")) };
        let (entity, ask) = (entity(pouch), Ask { call, coin });
        self.record.coins.keys.push(Key { entity, key, is_dated, act, ask, answers: Vec::new() });
        let patience = random_patience(&mut self.world.dice);
        self.put_key(call, Way::Invoke, after, patience);
        if self.world.happens(0.3) {
            let (way, gap) =
                (pick(&mut self.world.dice, &LATER_WAYS), random_gap(&mut self.world.dice));
            self.put_key(call, way, after + gap, patience);
        }
    }

    /// Within this span, callers come back to each key that has no answer which must last.
    pub(crate) fn repeat_open_keys(&mut self, span: Duration) {
        for key in self.record.coins.open_keys() {
            self.come_back_to(key, span);
        }
    }

    /// The same for so many of the latest keys, whatever their answers.
    pub(crate) fn repeat_latest_keys(&mut self, count: usize, span: Duration) {
        for key in (0..self.record.coins.keys.len()).rev().take(count) {
            self.come_back_to(key, span);
        }
    }

    fn come_back_to(&mut self, key: usize, span: Duration) {
        let dice = &mut self.world.dice;
        let (way, after) = (pick(dice, &LATER_WAYS), span.mul_f32(dice.random()));
        self.put_key(key, way, after, Patience::yielding(SECOND));
    }

    /// Asks about each open key in this way, until none ends any more.
    pub(crate) fn end_keys(&mut self, way: Way) -> Result<(), Failure> {
        let (mut open, mut before) = (self.record.coins.open_keys(), usize::MAX);
        while open.len() < std::mem::replace(&mut before, open.len()) {
            open.iter().for_each(|key| self.put_key(*key, way, Duration::ZERO, PATIENT));
            self.await_calls();
            self.follow_runbook_for_quarantines();
            open = self.record.coins.open_keys();
        }
        let open = open.pop().map(|key| &self.record.coins.keys[key]);
        open.map_or(Ok(()), |key| Err(unfinished(key, "a key does not end")))
    }

    fn put_key(&mut self, key: usize, way: Way, after: Duration, patience: Patience) {
        let question = self.record.coins.keys[key].question(way);
        self.submit(after, Job { question, patience, purpose: Purpose::Coin(key, way) });
    }
}
