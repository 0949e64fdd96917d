//! How a keeper copies a shard before it is given a seat.
//!
//! An understudy is a replica that recovers over and over and never joins. Its peers answer it and
//! count it for nothing, so the three seats go on working while it copies. Once it has a seat, it
//! is a replica that has restarted on a disk that is a moment old, and recovers as any such does.

use std::time::Duration;

use rand::Rng;
use twinrun_proto::view::Placement;
use twinrun_proto::{Moment, ShardId};

use super::seats::UNDERSTUDY;
use super::upkeep::Upkeep;
use super::{APPLY_BYTES, Phase, Replica};
use crate::lane::Context;
use crate::peer::{Life, ReplicaMessage};

/// The pause between catching up and asking the peers again.
const REST: Duration = Duration::from_millis(50);
/// It is prepared if it holds all that its peers held this long ago.
const LAG: Duration = Duration::from_secs(1);

pub struct Understudy {
    upkeep: Upkeep,
    asked_at: Moment,
    /// When it asked the last question whose answers it has caught up with.
    current_as_of: Option<Moment>,
}

impl Replica {
    pub fn open_as_understudy(cx: &mut Context, shard: ShardId, placement: Placement) -> Self {
        // It copies from the two seats that are not meant to lead.
        let mut replica = Self::open(cx, shard, placement, placement.preferred.into());
        let (upkeep, asked_at) = (Upkeep::new(cx), cx.now.moment);
        replica.understudy = Some(Understudy { upkeep, asked_at, current_as_of: None });
        (replica.seats.is_seated, replica.departure) = (false, None);
        replica
    }

    pub fn is_understudy(&self) -> bool {
        self.understudy.is_some()
    }

    /// Whether it is an understudy that could fill a seat in a moment.
    pub fn is_prepared(&self, now: Moment) -> bool {
        let current_as_of = self.understudy.as_ref().and_then(|it| it.current_as_of);
        let log = self.log();
        current_as_of.is_some_and(|then| now - then < LAG)
            && log.bytes_between(self.machine.applied(), log.last().index) <= APPLY_BYTES as u64
    }

    /// Returns false if the move is off.
    pub(super) fn follow_casting(&mut self, cx: &mut Context, placement: Placement) -> bool {
        self.seats.placement = placement;
        let Some(seat) = placement.seat_of(cx.config.node) else {
            return placement.successor == Some(cx.config.node);
        };
        tracing::info!(shard = %self.seats.shard, "an understudy takes its seat");
        (self.understudy, self.seats.mine, self.seats.is_seated) = (None, seat, true);
        // Answers to the understudy were given while the seat's last holder could still acknowledge.
        self.begin_new_life(cx);
        self.set_placement(cx, placement)
    }

    pub(super) fn study(&mut self, cx: &mut Context) {
        let Self { understudy: Some(understudy), phase: Phase::Recovering(recovery), .. } = self
        else {
            return;
        };
        if recovery.poll(cx, &mut self.seats, &mut self.machine) {
            let head = self.machine.head().index();
            understudy.upkeep.checkpoint(cx, &mut self.machine, &mut recovery.log, head);
            understudy.current_as_of = Some(understudy.asked_at);
            understudy.asked_at = cx.now.moment + REST;
            self.seats.life = Life(cx.rng.random());
            recovery.ask_again_at(&self.seats, understudy.asked_at);
        }
    }

    /// A seated replica's side.
    pub(super) fn coach(&mut self, cx: &mut Context, life: Life, message: ReplicaMessage) {
        match message {
            ReplicaMessage::Hello => self.tell_standing(UNDERSTUDY, life),
            ReplicaMessage::Fetch { after } => self.answer_fetch(cx, UNDERSTUDY, after),
            ReplicaMessage::Pull { session, chunk, min_index } => {
                self.answer_pull(cx, UNDERSTUDY, (session, chunk, min_index));
            }
            ReplicaMessage::Recheck => {
                if let Phase::Member(member) = &mut self.phase {
                    member.recheck(cx, &self.seats, &mut self.machine);
                }
            }
            _ => {}
        }
    }
}
