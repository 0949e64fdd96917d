//! Runs sends while their sender is still committing them.
//!
//! A sender's leader announces each batch as soon as it has logged it, a round trip and a sync before
//! it can prove it. The receiver queues those sends as *guesses*, and so has its crew's answer at about
//! the time when the proof comes. Nothing that was computed on a guess is logged or answered until
//! the same batch has come with a proof, and the replicas never learn that there was a guess.
//!
//! If the proof is late, the guesses are withdrawn and the steps behind them run again. So an entity
//! waits little longer for another shard than its proofs usually take, and never for its failover.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::stream::{Batch, SendId};
use twinrun_proto::{Moment, ShardId};

use crate::Map;
use crate::leader::arriving::{ArrivingSend, Guesser};
use crate::leader::timing::{GUESSING_PAUSE, LONGEST_PROOF_WAIT, PROOF_SLACK};

/// A larger batch is part of a burst, which gains nothing from starting a little sooner.
pub const LARGEST_GUESS_BYTES: usize = 16 << 10;
pub const BATCHES_PER_SENDER: usize = 256;
/// The average time of a proof moves by one part in so many towards each new one.
const AVERAGED_OVER: u32 = 8;
/// A sender earns one credit for each guess that is proven, up to a limit, and pays this many for
/// each withdrawal. In debt, as when its disk is slow, its announcements are ignored for a while.
const WITHDRAWAL_COST: i32 = 16;
const MOST_CREDIT: i32 = 4 * WITHDRAWAL_COST;

#[derive(Default)]
pub struct Guesses(Map<ShardId, Announced>);

/// What one sender has announced and not yet proven.
#[derive(Default)]
struct Announced {
    /// In order, and all of one stream.
    batches: VecDeque<Batch>,
    /// The sends of so many first batches are queued. The others wait for a batch before them.
    queued: usize,
    /// The first position of each recent batch, guessed or not, and when it was announced.
    times: VecDeque<(u64, Moment)>,
    /// How long after its announcement a proof has lately come.
    lag: Option<Duration>,
    debt: i32,
    paused_until: Moment,
}

impl Guesses {
    /// `taken` is how far the batch's stream has been proven.
    pub fn announce(&mut self, now: Moment, batch: Batch, taken: u64, queues: &mut impl Guesser) {
        let announced = self.0.entry(batch.stream.from).or_default();
        if announced.times.len() == 2 * BATCHES_PER_SENDER {
            announced.times.pop_front();
        }
        if announced.times.back().is_none_or(|(last, _)| *last < batch.first) {
            announced.times.push_back((batch.first, now));
        }
        let follows = |last: &Batch| last.stream == batch.stream && last.end() <= batch.first;
        if batch.first >= taken
            && now >= announced.paused_until
            && announced.batches.len() < BATCHES_PER_SENDER
            && announced.batches.back().is_none_or(follows)
        {
            announced.batches.push_back(batch);
            announced.queue(now, taken, queues);
        }
    }

    /// Takes the next proven batch of a sender, and returns whether its sends are queued already.
    pub fn confirm(&mut self, now: Moment, proven: &Batch, queues: &mut impl Guesser) -> bool {
        let Some(announced) = self.0.get_mut(&proven.stream.from) else { return false };
        announced.time_proof(now, proven.first);
        let is_same = |guess: &mut Batch| {
            (guess.stream, guess.positions(), &guess.content)
                == (proven.stream, proven.positions(), &proven.content)
        };
        if announced.queued > 0 && announced.batches.pop_front_if(is_same).is_some() {
            announced.queued -= 1;
            announced.debt = (announced.debt - 1).max(-MOST_CREDIT);
            return true;
        }
        announced.withdraw(queues);
        if announced.batches.front().is_some_and(|it| it.stream != proven.stream) {
            announced.times.clear();
        }
        announced.batches.retain(|it| it.stream == proven.stream && it.first >= proven.end());
        false
    }

    /// The sends of a proven batch are queued, so those that were announced after it may follow.
    pub fn go_on_after(&mut self, now: Moment, proven: &Batch, queues: &mut impl Guesser) {
        if let Some(announced) = self.0.get_mut(&proven.stream.from) {
            announced.queue(now, proven.end(), queues);
        }
    }

    /// When the proof of this send will be late. `None` if it is no longer a guess.
    pub fn deadline(&self, send: SendId) -> Option<Moment> {
        let Announced { batches, queued, times, lag, .. } = self.0.get(&send.stream.from)?;
        let (first, last) = (batches.front()?, batches.get(queued.checked_sub(1)?)?);
        if first.stream != send.stream || !(first.first..last.end()).contains(&send.position) {
            return None;
        }
        let at = times.partition_point(|(first, _)| *first <= send.position).checked_sub(1);
        let patience = (2 * lag.unwrap_or_default() + PROOF_SLACK).min(LONGEST_PROOF_WAIT);
        Some(at.map_or(Moment::default(), |at| times[at].1 + patience))
    }

    /// A run has waited too long for a proof from this sender.
    pub fn give_up(&mut self, now: Moment, from: ShardId, queues: &mut impl Guesser) {
        let Some(announced) = self.0.get_mut(&from) else { return };
        tracing::debug!(%from, "guesses are withdrawn");
        announced.withdraw(queues);
        announced.debt += WITHDRAWAL_COST;
        if announced.debt > WITHDRAWAL_COST {
            (announced.debt, announced.paused_until) = (0, now + GUESSING_PAUSE);
            announced.batches.clear();
        }
    }
}

impl Announced {
    /// Late proofs count too, or a sender that has become slower would never be waited for again.
    fn time_proof(&mut self, now: Moment, first: u64) {
        while let Some((position, at)) = self.times.pop_front_if(|(position, _)| *position <= first)
        {
            if position == first {
                let took = (now - at).min(LONGEST_PROOF_WAIT);
                let average = |lag| (lag * (AVERAGED_OVER - 1) + took) / AVERAGED_OVER;
                self.lag = Some(self.lag.map_or(took, average));
            }
        }
    }

    /// Queues the sends of each batch that has no gap before it.
    fn queue(&mut self, now: Moment, taken: u64, queues: &mut impl Guesser) {
        let mut end = self.queued.checked_sub(1).map_or(taken, |last| self.batches[last].end());
        while let Some(batch) = self.batches.get(self.queued).filter(|it| it.first == end) {
            if !guess_all(now, batch, queues) {
                self.batches.remove(self.queued);
                return;
            }
            (end, self.queued) = (batch.end(), self.queued + 1);
        }
    }

    fn withdraw(&mut self, queues: &mut impl Guesser) {
        for batch in self.batches.drain(..std::mem::take(&mut self.queued)) {
            ArrivingSend::all_in(&batch)
                .flatten()
                .for_each(|it| queues.withdraw_guess(it.id, &it.to));
        }
    }
}

/// Queues every send of a batch, or else none.
fn guess_all(now: Moment, batch: &Batch, queues: &mut impl Guesser) -> bool {
    let mut sends = SmallVec::<[_; 4]>::with_capacity(batch.length.min(64) as usize);
    for send in ArrivingSend::all_in(batch) {
        match send {
            Ok(send) if queues.may_guess(&send) => sends.push(send),
            _ => return false,
        }
    }
    sends.drain(..).for_each(|send| queues.add_guess(now, send));
    true
}
