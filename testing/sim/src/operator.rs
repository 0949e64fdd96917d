//! An operator who lists what is in doubt, asks the bank, and settles it.

use bytes::Bytes;
use rand::Rng;
use tracing::info;
use twinrun_check::PayoutOutcome;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Question};
use twinrun_ledger::BankPayout;
use twinrun_proto::admin::{
    AdminAnswer, AdminAsk, EffectInfo, EffectState, Intervention, Page, ParkedSend, SendAction,
    ShardAsk, TimerInfo,
};
use twinrun_proto::effect::{EffectKey, Settlement};
use twinrun_proto::listing::{Names, NamesAsk};
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Sealed, ShardId};

use crate::Cluster;
use crate::hosts::{Job, Purpose};
use crate::orders::LATEST_COPY;
use crate::plan::pick;
use crate::workload::PATIENT;

/// Small, so that lists take several pages.
const PAGE: u32 = 5;

pub(crate) fn reference_of(effect: &EffectInfo) -> String {
    let memo = serde_json::from_slice::<BankPayout>(&effect.memo);
    memo.expect("every effect here is a payout").reference
}

/// Each question gives `None` if the cluster did not answer in time.
impl Cluster {
    pub fn effects(&mut self, state: EffectState) -> Option<Vec<EffectInfo>> {
        self.effects_within(PATIENT, state)
    }

    pub(crate) fn effects_within(
        &mut self,
        patience: Patience,
        state: EffectState,
    ) -> Option<Vec<EffectInfo>> {
        let ask = |after| List::Effects(state).page(after, PAGE);
        self.list(patience, ask, |answer| match answer {
            AdminAnswer::Effects(page) => Some(page),
            _ => None,
        })
    }

    pub fn parked_sends(&mut self) -> Option<Vec<ParkedSend>> {
        let ask = |after| List::ParkedSends.page(after, PAGE);
        let lines = self.list(PATIENT, ask, |answer| match answer {
            AdminAnswer::ParkedSends(page) => Some(page),
            _ => None,
        })?;
        self.record.purses.note_lines(&lines);
        Some(lines)
    }

    pub fn timers(&mut self) -> Option<Vec<TimerInfo>> {
        let ask = |after| List::Timers.page(after, 100);
        self.list(PATIENT, ask, |answer| match answer {
            AdminAnswer::Timers(page) => Some(page),
            _ => None,
        })
    }

    /// Of the entities with this prefix, in order.
    pub fn names(&mut self, prefix: &str) -> Option<Vec<Entity>> {
        let ask = |after: Bytes| {
            let (prefix, after) = (prefix.into(), String::from_utf8_lossy(&after).into());
            ShardAsk::List(ListAsk::Names(NamesAsk { prefix, after, limit: PAGE }))
        };
        let mut names = self.list(PATIENT, ask, |answer| match answer {
            AdminAnswer::Names(Names { stored, last, owned, .. }) => {
                Some(Page { items: stored, next: last.map(Bytes::from), owned })
            }
            _ => None,
        })?;
        names.sort_by(|a, b| a.as_str().cmp(b.as_str()));
        Some(names)
    }

    pub(crate) fn effect(&mut self, key: EffectKey) -> Option<AdminAnswer> {
        self.ask_family(PATIENT, key.shard, ShardAsk::List(ListAsk::Effect(key)))
    }

    /// Settles an effect by what the bank's log says now, which a slow request can yet make wrong.
    /// An operator who `presumes` takes it as performed whatever the log says.
    /// Says whether the cluster accepted the settlement.
    pub fn settle(&mut self, patience: Patience, effect: &EffectInfo, presumes: bool) -> bool {
        let (key, (ask, performed)) = (effect.key, self.settlement(effect, presumes));
        let answer = self.ask_family(patience, key.shard, ask);
        let is_accepted = matches!(answer, Some(AdminAnswer::Done | AdminAnswer::Effect(_)));
        if is_accepted && !performed {
            self.record.fenced.push((key, self.outside.sent.len()));
        }
        info!(%key, ?answer, "operator: settles with performed {performed}, accepted {is_accepted}");
        is_accepted
    }

    /// Another operator decides now too, and that command arrives at once or seconds later.
    pub(crate) fn settle_late(&mut self, effect: &EffectInfo, presumes: bool) {
        let (ask, _) = self.settlement(effect, presumes);
        let shard = self.newest_view().shard_of(&effect.entity);
        let latest = pick(&mut self.world.dice, &[self.plan.latency, LATEST_COPY]);
        let (delay, ask) = (latest.mul_f32(self.world.dice.random()), AdminAsk::Shard(shard, ask));
        let question = Question::Admin(Destination::Leader(shard), Box::new(ask));
        self.submit(delay, Job { question, patience: PATIENT, purpose: Purpose::Unheeded });
    }

    /// Settles an orphan by the bank's log, and calls its repair off.
    pub(crate) fn close(&mut self, effect: &EffectInfo) {
        self.settle(PATIENT, effect, false);
        let presumes = effect.settlement.as_ref().is_some_and(|it| it.performed);
        let (mut ask, _) = self.settlement(effect, presumes);
        if let ShardAsk::Settle { key, settlement, seal, closes, .. } = &mut ask {
            settlement.note = "corrected by hand".into();
            (*seal, *closes) = (settlement.closing_seal_for(*key), true);
        }
        self.ask_family(PATIENT, effect.key.shard, ask);
    }

    /// Makes an effect that waits to be sent unknown.
    pub fn withhold_effect(&mut self, key: EffectKey) -> Option<AdminAnswer> {
        self.ask_family(PATIENT, key.shard, ShardAsk::Withhold(key))
    }

    pub fn intervene(&mut self, id: SendId, action: SendAction) -> Option<AdminAnswer> {
        let (by, note) = Default::default();
        let order = Sealed::new(Intervention { id, action, by, note });
        self.ask_family(PATIENT, self.root_of(id.stream.to), ShardAsk::Intervene(order))
    }

    /// The command, and whether it says that the effect was performed.
    fn settlement(&mut self, effect: &EffectInfo, presumes: bool) -> (ShardAsk, bool) {
        let reference = reference_of(effect);
        let performed = presumes
            || self.outside.payouts.iter().any(|payout| {
                payout.reference == reference && payout.outcome == PayoutOutcome::Paid
            });
        let (key, at) = (effect.key, self.world.clocks(self.clients[0].host).wall);
        let settlement = Settlement { performed, by: "operator".into(), note: String::new(), at };
        self.record.settling.insert(key, reference.into());
        let ask = ShardAsk::Settle {
            key,
            seal: settlement.seal_for(key),
            settlement,
            closes: false,
            dry_run: false,
        };
        (ask, performed)
    }

    fn list<T>(
        &mut self,
        patience: Patience,
        ask: impl Fn(Bytes) -> ShardAsk,
        page_of: impl Fn(AdminAnswer) -> Option<Page<T>>,
    ) -> Option<Vec<T>> {
        let mut items = Vec::new();
        for shard in (0..).map(ShardId) {
            if shard.0 >= self.shard_count() {
                break;
            }
            let mut next = Some(Bytes::new());
            while let Some(after) = next {
                let page = page_of(self.ask_shard(patience, shard, ask(after))?)?;
                items.extend(page.items);
                next = page.next;
            }
        }
        Some(items)
    }

    fn ask_family(
        &mut self,
        patience: Patience,
        root: ShardId,
        ask: ShardAsk,
    ) -> Option<AdminAnswer> {
        let mut shard = root;
        loop {
            let answer = self.ask_shard(patience, shard, ask.clone())?;
            match self.next_in_family(root, shard) {
                Some(next) if matches!(answer, AdminAnswer::NotFound(_)) => shard = next,
                _ => return Some(answer),
            }
        }
    }

    pub(crate) fn ask_shard(
        &mut self,
        patience: Patience,
        shard: ShardId,
        ask: ShardAsk,
    ) -> Option<AdminAnswer> {
        self.ask_admin(patience, Destination::Leader(shard), AdminAsk::Shard(shard, ask))
    }

    pub(crate) fn ask_admin(
        &mut self,
        patience: Patience,
        to: Destination,
        ask: AdminAsk,
    ) -> Option<AdminAnswer> {
        match self.ask(patience, [Question::Admin(to, Box::new(ask))]).pop()? {
            Ok(Answer::Admin(answer)) => Some(*answer),
            _ => None,
        }
    }
}
