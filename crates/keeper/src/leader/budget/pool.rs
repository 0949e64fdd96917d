//! The accounts of one class of work, and the rule by which they share it.

use twinrun_proto::Seal;

use super::permit::{Amount, Class, Permit};
use crate::{ClientId, Map};

pub struct Pool {
    /// A lone account's work counts once in the total and once for each owner that all of it has in
    /// common. So the pool is this many times what such an account may hold.
    factor: usize,
    size: Amount,
    most_aside: Amount,
    pub total: Held,
    accounts: Map<Seal, Held>,
    callers: Map<ClientId, Amount>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Held {
    pub in_use: Amount,
    pub aside: Amount,
}

impl Pool {
    pub fn new(class: Class, (alone, most_aside): (Amount, Amount)) -> Self {
        let factor = if matches!(class, Class::Call | Class::WaitingCall) { 3 } else { 2 };
        let size = Amount { count: factor * alone.count, bytes: factor * alone.bytes };
        let (total, accounts, callers) = Default::default();
        Self { factor, size, most_aside, total, accounts, callers }
    }

    /// Sets the count that a lone account may hold.
    pub fn resize(&mut self, alone: usize) {
        self.size.count = self.factor * alone;
    }

    #[inline]
    pub fn admits(
        &self,
        (owner, caller, entity): (Seal, Option<ClientId>, Amount),
        wanted: Amount,
    ) -> bool {
        let Held { in_use, aside } = self.held_by(owner);
        let caller = caller.and_then(|it| self.callers.get(&it).copied()).unwrap_or_default();
        is_below(in_use + caller + entity + self.total.in_use, self.size, wanted)
            && is_below(aside, self.most_aside, wanted)
    }

    pub fn admits_aside(&self, owner: Seal, entity: Amount, wanted: Amount) -> bool {
        is_below(self.held_by(owner).aside + entity, self.most_aside, wanted)
    }

    #[inline]
    pub fn charge(&mut self, permit: &Permit) {
        self.update(permit, |held| *held = *held + permit.amount());
    }

    #[inline]
    pub fn refund(&mut self, permit: &Permit) {
        self.update(permit, |held| *held = *held - permit.amount());
    }

    pub fn close_empty_accounts(&mut self) {
        self.accounts.retain(|_, held| *held != Held::default());
        self.callers.retain(|_, held| *held != Amount::NONE);
    }

    #[inline]
    fn held_by(&self, owner: Seal) -> Held {
        self.accounts.get(&owner).copied().unwrap_or_default()
    }

    #[inline]
    fn update(&mut self, permit: &Permit, change: impl Fn(&mut Amount)) {
        for held in [&mut self.total, self.accounts.entry(permit.account().owner).or_default()] {
            change(if permit.is_aside { &mut held.aside } else { &mut held.in_use });
        }
        if let Some(caller) = permit.caller() {
            change(self.callers.entry(caller).or_default());
        }
    }
}

/// Compares only the measures of which some is wanted.
#[inline]
fn is_below(held: Amount, limit: Amount, wanted: Amount) -> bool {
    (wanted.count == 0 || held.count < limit.count)
        && (wanted.bytes == 0 || held.bytes < limit.bytes)
}
