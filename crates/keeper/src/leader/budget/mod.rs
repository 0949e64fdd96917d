//! Decides how much work of each class a shard has in hand, and whose it is.
//!
//! Work holds a [`Permit`] for a count and for bytes, which is charged to its *owners*: its handler,
//! its entity and, for a call, its caller. One rule shares every class:
//!
//! > Work may start while what its owners hold adds up to less than what is free.
//!
//! So whoever asks for more and more stops while there is still room for anyone who differs from
//! them in any owner. Switches share their buffers in this way, under the name of dynamic thresholds.
//!
//! Work that waits for something of its own, such as a bank, costs the shard only memory. Its permit
//! is [set aside](Budget::set_aside), and then counts only against a limit on that one account.
//!
//! | Module | Job |
//! | --- | --- |
//! | `pool` | Keeps the accounts of one class, and applies the rule. |
//! | `lines` | Holds what waits for a permit, and gives the accounts turns. |
//! | `load` | Shrinks the pool of calls while the shard is overloaded. |
//! | `shortage` | Tells a burst from an overload, for work that has no line. |
//! | `payloads` | Foresees the bytes that a call will move to and from its crew. |
//! | `quota` | Bounds the sends that are stored for each handler. |
//! | `receivers` | Knows which receivers are too far behind for more sends. |

mod lines;
mod load;
mod payloads;
mod permit;
mod pool;
mod quota;
mod receivers;
mod shortage;
mod stretch;
#[cfg(test)]
mod tests;

use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::{Moment, Seal};

pub use self::lines::Lines;
use self::load::Load;
use self::payloads::Payloads;
pub use self::permit::{Account, Amount, Class, LARGE_BYTES, Permit, Permits};
use self::pool::Pool;
pub use self::quota::{Excess, Heap, Quota, Turn, Urgency};
use self::receivers::FarBehind;
pub use self::receivers::{LargeBacklogs, Receiver};
pub use self::shortage::Shortage;
use crate::busy_share::Pressure;
use crate::{ClientId, Tuning};

/// How many calls one flush starts. Larger batches are no cheaper. They outgrow the processor's cache,
/// and each long flush gathers a longer one, until sends wait so long that they need rows.
pub const STARTS_IN_A_FLUSH: usize = 320;

pub struct Budget {
    pools: [Pool; Class::ALL.len()],
    pub starts_left: usize,
    /// The same for the bytes of large states, which each call moves to its crew and back.
    pub state_bytes_left: usize,
    /// Another replica's keeper is over its budget of memory.
    pub peer_lacks_memory_until: Moment,
    pub load: Load,
    pub payloads: Payloads,
    pub quota: Quota,
    pub far_behind: FarBehind,
}

/// What one account may hold of a class while nobody else wants any, and how much it may set aside.
fn limits(class: Class, tuning: &Tuning) -> (Amount, Amount) {
    let share = |divisor| Amount::count(tuning.open_invocations.div_ceil(divisor));
    let calls = Amount { count: tuning.open_invocations, bytes: tuning.open_bytes };
    match class {
        Class::Call | Class::Read => (calls, calls),
        Class::WaitingCall => (Amount { count: tuning.waiting_calls, ..calls }, calls),
        Class::DirectSend => (share(4), share(4)),
        Class::BackgroundSend => (share(16), share(16)),
        Class::Prelude => (share(8), share(8)),
        // Each keeps entities borrowed while it is in its host's line, so a backlog waits here instead.
        Class::Delegation => (share(32), share(32)),
        // Small calls queue behind these bytes on the links, and what is set aside takes workers' memory.
        Class::State | Class::Payload => {
            (Amount::bytes(BATCH_BYTES), Amount::bytes(64 * BATCH_BYTES))
        }
        Class::Outcome => (Amount::bytes(BATCH_BYTES), Amount::bytes(BATCH_BYTES)),
    }
}

impl Budget {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            pools: Class::ALL.map(|class| Pool::new(class, limits(class, tuning))),
            starts_left: STARTS_IN_A_FLUSH,
            state_bytes_left: BATCH_BYTES,
            peer_lacks_memory_until: Moment::default(),
            load: Load::new(tuning.open_invocations),
            payloads: Payloads::default(),
            quota: Quota::default(),
            far_behind: FarBehind::default(),
        }
    }

    /// Whether an account may start more work for an entity that holds so much of the class already.
    #[inline]
    pub fn has_room(&self, account: Account, entity: Amount) -> bool {
        self.pool(account.class).admits((account.owner, None, entity), account.class.unit())
    }

    /// The same for a call of this size.
    #[inline]
    pub fn admits(
        &self,
        class: Class,
        owners: (Seal, Option<ClientId>, Amount),
        size: Amount,
    ) -> bool {
        self.pool(class).admits(owners, size)
    }

    /// Whether an account may set aside more work of this size, for an entity that holds so much.
    pub fn has_room_aside(&self, account: Account, entity: Amount, size: Amount) -> bool {
        self.pool(account.class).admits_aside(account.owner, entity, size)
    }

    /// Issues a permit whether or not there is room, as some sizes are known only once work has started.
    #[inline]
    pub fn issue(&mut self, account: Account, caller: Option<ClientId>, amount: Amount) -> Permit {
        let permit = Permit::new(account, caller, amount);
        self.pool_mut(account.class).charge(&permit);
        permit
    }

    /// Adds to the permits of a run that is being put together.
    #[inline]
    pub fn extend(&mut self, permits: &mut Permits, account: Account, amount: Amount) {
        let more = self.issue(account, None, amount);
        match permits.iter_mut().find(|permit| permit.account() == account) {
            Some(permit) => *permit = Permit::new(account, None, permit.amount() + amount),
            None => permits.push(more),
        }
    }

    #[inline]
    pub fn release(&mut self, permits: impl IntoIterator<Item = Permit>) {
        permits.into_iter().for_each(|it| self.pool_mut(it.account().class).refund(&it));
    }

    /// Moves a permit to another class.
    pub fn exchange(&mut self, permit: &mut Permit, class: Class) {
        self.pool_mut(permit.account().class).refund(permit);
        *permit = Permit::new(class.of(permit.account().owner), permit.caller(), permit.amount());
        self.pool_mut(class).charge(permit);
    }

    /// Charges a permit to `owner` alone. A run then counts as one, as only one of its steps is waiting.
    pub fn set_aside(&mut self, permit: &mut Permit, owner: Seal) {
        let (Account { class, .. }, Amount { count, bytes }) = (permit.account(), permit.amount());
        let pool = self.pool_mut(class);
        pool.refund(permit);
        *permit = Permit::new(class.of(owner), None, Amount { count: count.min(1), bytes });
        permit.is_aside = true;
        pool.charge(permit);
    }

    /// How much of a class is in use, without what is set aside.
    #[inline]
    pub fn in_use(&self, class: Class) -> Amount {
        self.pool(class).total.in_use
    }

    pub fn aside(&self, class: Class) -> Amount {
        self.pool(class).total.aside
    }

    /// Resizes the pools.
    pub fn poll(&mut self, now: Moment, pressure: Pressure) {
        if self.load.poll(now, self.in_use(Class::Call).count, pressure) {
            self.pools.iter_mut().for_each(Pool::close_empty_accounts);
            self.far_behind.forget_old(now);
        }
        self.pools[Class::Call as usize].resize(self.load.limit());
        self.pools[Class::Read as usize].resize(self.load.limit());
    }

    #[inline]
    fn pool(&self, class: Class) -> &Pool {
        &self.pools[class as usize]
    }

    #[inline]
    fn pool_mut(&mut self, class: Class) -> &mut Pool {
        &mut self.pools[class as usize]
    }
}
