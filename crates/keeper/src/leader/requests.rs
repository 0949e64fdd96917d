//! Passes whatever comes from clients, operators, workers and other keepers to the part that handles it.

use twinrun_proto::admin::ShardAsk;
use twinrun_proto::archive::Archived;
use twinrun_proto::audit::{Operation, Sender};
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::ClaimReport;
use twinrun_proto::view::Change;
use twinrun_proto::{NodeId, ShardId, codec};
use twinrun_scheduler::{Ended, Scheduler};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;

use super::queues::RunId;
use super::{EntityAsk, Leader, operator};
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;
use crate::peer::SplitReport;
use crate::peer::effects::EffectMessage;
use crate::peer::streams::Envelope;

impl Leader {
    pub fn handle_call(
        &mut self,
        env: &Env,
        asker: Asker,
        ask: EntityAsk,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        if matches!(ask, EntityAsk::Read { .. }) {
            self.new_reads.push(asker, ask);
            return Ok(());
        }
        if !self.splitter.owns(ask.entity_hash()) {
            out.reply(asker, Reply::Moving);
            return Ok(());
        }
        self.admission.handle(&mut self.core.context(env, tables, out), asker, ask)
    }

    /// Comes before an operator's change is handled.
    pub fn audit(&mut self, asker: Asker, operation: Option<Operation>) {
        operation.into_iter().for_each(|it| self.core.proposal.questions.audit(asker, it));
    }

    pub fn handle_operator(
        &mut self,
        env: &Env,
        asker: Asker,
        ask: ShardAsk,
        Sender { token, nonce }: Sender,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        // A pause must not wait for a handover. A child can log it only once it has its slots.
        if tables.layout()?.owned.is_some()
            && let ShardAsk::LogPolicies(sealed) = ask
        {
            self.policies.log(env, asker, token, sealed, &mut self.core.proposal, out);
            self.admission.expiry.proposed_keep_s = self.policies.logged_keep_keys_s();
            self.follow_policies(env);
            return Ok(());
        }
        if tables.layout()?.owned.is_some()
            && let ShardAsk::Fence(sealed) = ask
        {
            self.fences.log(env, asker, sealed, &mut self.core.proposal, out);
            return Ok(());
        }
        if !matches!(ask, ShardAsk::CatchUp) && self.splitter.is_handing_over(&env.view) {
            out.reply(asker, Reply::Moving);
            return Ok(());
        }
        let cx = &mut self.core.context(env, tables, out);
        operator::handle(cx, asker, ask, nonce, &self.effects, &mut self.background)
    }

    pub fn note_archived(&mut self, archived: Archived) {
        self.effects.claims.archive.note_archived(self.core.proposal.term, archived);
    }

    /// The claims that it holds would be in doubt if their workers stopped before the next leader came.
    pub fn withdraw_held_claims(&mut self) {
        self.effects.claims.archive.close_until_next_cut();
    }

    pub fn refuse_new_work_until(&mut self, until: twinrun_proto::Moment) {
        self.core.budget.peer_lacks_memory_until = until;
    }

    pub fn restate_view(&mut self) {
        self.must_restate_view = true;
    }

    pub fn handle_change(&mut self, env: &Env, asker: Asker, change: Change, out: &mut Out) {
        if self.core.proposal.questions.admit(env, asker, 0, out) {
            let bytes = codec::with_encoded(&change, <[u8]>::len);
            self.core.proposal.push_sized(Item::Change(Box::new(change)), bytes);
        }
    }

    /// Takes its own out of what the lane's scheduler has handed back.
    pub fn handle_ended(
        &mut self,
        env: &Env,
        ended: &mut Vec<Ended>,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let (shard, queues) = (self.core.proposal.shard, &self.core.queues);
        let is_own = |ended: &Ended| ended.ticket().shard == shard;
        let own = ended.iter().filter(|it| is_own(it));
        let runs = own.clone().filter(|it| matches!(it, Ended::Run(_)));
        queues.prefetch_runs(runs.map(|it| RunId::of(it.ticket())));
        queues.prefetch_preludes(
            own.filter(|it| matches!(it, Ended::Prelude(..))).map(Ended::ticket),
        );
        let mut endings = self.endings(env, scheduler, tables, out);
        ended.extract_if(.., |it| is_own(it)).try_for_each(|it| endings.handle(it))
    }

    /// `from` leads the shard that has sent the message.
    pub fn handle_stream(
        &mut self,
        env: &Env,
        from: NodeId,
        envelope: Envelope,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.sends.handle(&mut self.core.context(env, tables, out), from, envelope)
    }

    pub fn handle_split_report(&mut self, env: &Env, report: SplitReport, out: &mut Out) {
        self.splitter.handle_report(env, report, &mut self.core.proposal, out);
    }

    pub fn handle_new_leader(&mut self, shard: ShardId, out: &mut Out) {
        self.sends.handle_new_leader(shard, &mut self.core.proposal, out);
    }

    pub fn handle_claim_report(
        &mut self,
        env: &Env,
        worker: NodeId,
        report: ClaimReport,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let cx = &mut self.core.context(env, tables, out);
        self.effects.handle_claim_report(cx, scheduler, worker, report)
    }

    pub fn handle_effect_message(
        &mut self,
        env: &Env,
        from: (NodeId, bool),
        message: EffectMessage,
        out: &mut Out,
    ) {
        self.effects.handle_message(env, from, message, out);
    }
}
