//! What goes wrong between workers and the bank, and what the simulator does on workers' behalf.

use std::time::Duration;

use crate::Host;
use tracing::info;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Invocation, Question};
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAsk, ShardAsk};
use twinrun_proto::effect::Claim;
use twinrun_proto::effect::ClaimReport;
use twinrun_proto::view::ServicePolicy;

use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::{Cluster, Services};

impl Cluster {
    /// Declares a policy for the bank. A bank that is declared to deduplicate does so.
    pub fn set_bank_policy(&mut self, policy: ServicePolicy) {
        self.outside.policy = policy;
        self.outside.deduplicates = policy.deduplicates_for_s.is_some();
        self.set_bank_paused(policy.paused);
    }

    /// How many requests have left workers for the bank.
    pub fn bank_requests(&self) -> usize {
        self.outside.sent.len()
    }

    pub(crate) fn spoil_gateway(&mut self) {
        let mut share = || pick(&mut self.world.dice, &[0.0, 0.3, 0.7]);
        let services = Services {
            gateway_refuses: share(),
            gateway_throttles: share(),
            bank_hangs_up: share(),
            bank_garbles: share() / 3.0,
            bank_fails: share() / 3.0,
            webhooks: share(),
            ..Services::SOUND
        };
        info!(?services, "fault: a gateway in front of the bank");
        self.set_services(services);
    }

    /// Stalls the requests of the next moments. Returns when an operator should look at them.
    pub(crate) fn stall_bank(&mut self) -> Duration {
        let stall = Duration::from_secs(pick(&mut self.world.dice, &[2, 35, 80]));
        info!(?stall, "fault: the bank stalls");
        if self.plan.bank_deduplicates {
            let deduplicates_for_s = Some(pick(&mut self.world.dice, &[45, 90]));
            self.set_bank_policy(ServicePolicy { deduplicates_for_s, ..self.outside.policy });
        }
        self.set_services(Services { bank_stalls: 0.7, stall, ..Services::SOUND });
        self.load(8, Duration::ZERO, Duration::ZERO);
        self.run_for(Duration::from_millis(300));
        self.set_services(Services::SOUND);
        stall.mul_f32(0.85)
    }

    /// Pauses the next worker that holds a claim, if one does soon.
    pub(crate) fn freeze_a_sender(&mut self) -> Option<Host> {
        self.load(4, Duration::ZERO, Duration::ZERO);
        self.run_until(Duration::from_millis(100), |cluster| cluster.sender().is_some());
        self.sender().inspect(|sender| self.pause(*sender))
    }

    pub(crate) fn change_bank_limits(&mut self) {
        let dice = &mut self.world.dice;
        let max_per_s = pick(dice, &[None, Some(5), Some(100)]);
        let max_in_flight = pick(dice, &[None, Some(4), Some(20)]);
        info!(max_per_s, max_in_flight, "fault: limits on the bank");
        self.set_bank_policy(ServicePolicy { max_per_s, max_in_flight, ..self.outside.policy });
    }

    /// Real workers and banks are clients for these calls. Here one of the clients stands in for them.
    pub(crate) fn relay_outside_calls(&mut self) {
        for (Claim { entity, key, .. }, performed) in std::mem::take(&mut self.outside.webhooks) {
            info!("bank: calls a webhook");
            let call = Invocation::new(entity, "Webhook", &format!("{key}"), &(key.id, performed));
            let question = call.expect("the simulator's requests are valid").into();
            let patience = Patience::yielding(Duration::from_secs(1));
            self.submit(Duration::ZERO, Job { question, patience, purpose: Purpose::Unheeded });
        }
        for (worker, report) in std::mem::take(&mut self.outside.pushed) {
            self.push_report(worker, report.key.shard, report);
        }
    }

    /// A shard has taken a report. The worker forgets it once the effect's whole family has.
    pub(crate) fn note_pushed(&mut self, worker: Host, shard: ShardId, report: ClaimReport) {
        match self.next_in_family(report.key.shard, shard) {
            Some(next) => self.push_report(worker, next, report),
            None => self.worker(worker).forget(report.token),
        }
    }

    fn push_report(&mut self, worker: Host, shard: ShardId, report: ClaimReport) {
        let purpose = Purpose::Report(worker, shard, report.clone());
        let ask = Box::new(AdminAsk::Shard(shard, ShardAsk::Report(report)));
        let question = Question::Admin(Destination::Leader(shard), ask);
        let patience = Patience::yielding(Duration::from_millis(200));
        self.submit(Duration::ZERO, Job { question, patience, purpose });
    }
}
