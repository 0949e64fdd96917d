//! Routes clients' calls to the shard's leader, or answers them for the lane.

use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, Counters, LaneAsk, LaneStatus};
use twinrun_proto::audit::Sender;
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::outcome::Refusal;

use super::Lane;
use super::disk_trend::bytes_by_part;
use crate::asker::Asker;
use crate::io::Gathering;
use crate::leader::EntityAsk;
use crate::replica::Replica;
use crate::{ClientId, Output};

/// Longer than a client waits before it repeats a call whose reply failed.
const CHECK_REPLIES_FOR: Duration = Duration::from_secs(10);

impl Lane {
    pub(super) fn handle_call(&mut self, client: ClientId, Call { number, ask }: Call) {
        let asker = Asker::Client(client, number);
        match ask {
            _ if self.must_await_fences(&ask) => self.out.reply(asker, Reply::AwaitsWorker),
            Ask::Invoke(request) => self.ask_about_entity(asker, EntityAsk::Invoke(request)),
            Ask::Read { entity, nonce } => {
                self.ask_about_entity(asker, EntityAsk::Read { entity, nonce })
            }
            Ask::ReadAll { first, others, nonce } => {
                let entities = [first].into_iter().chain(others).collect();
                self.ask_about_entity(asker, EntityAsk::ReadAll { entities, nonce })
            }
            Ask::Recall { reach: Some(it), .. } | Ask::Cancel(_, Some(it), _)
                if !it.is_intact() =>
            {
                self.out.reply(asker, Reply::Garbled)
            }
            Ask::Recall { entity, key, nonce, reach } => {
                self.ask_about_entity(asker, EntityAsk::Recall { entity, key, nonce, reach })
            }
            Ask::Cancel(it, ..) if !it.is_intact() => self.out.reply(asker, Reply::Garbled),
            Ask::Cancel(it, reach, nonce) => {
                self.ask_about_entity(asker, EntityAsk::Cancel(it, reach, nonce))
            }
            Ask::Subscribe => self.out.subscribe(client, number),
            Ask::Introduce(name) => self.out.callers.introduce(client, name),
            Ask::Distrust(shard) => self.distrust_self(shard),
            Ask::Doubt(_) => self.checks_replies_until = self.env.now.moment + CHECK_REPLIES_FOR,
            Ask::Admin(..) if ask.is_damaged_admin() => self.out.reply(asker, Reply::Garbled),
            Ask::Admin(ask, _, sender) => self.handle_admin(asker, *ask, *sender),
        }
    }

    /// Looks for the evidence that a caller's doubt lacks.
    pub(super) fn check_replies(&mut self, outputs: &[Output]) {
        if self.env.now.moment >= self.checks_replies_until {
            return;
        }
        for output in outputs {
            if let Output::Client(_, ToClient::Proven(bundle)) = output
                && !bundle.is_valid()
            {
                self.distrust_self(bundle.proof.place.shard);
            }
        }
    }

    fn distrust_self(&mut self, shard: ShardId) {
        if self.replicas.get(&shard).is_some_and(|replica| replica.is_leader())
            && self.local.fitness.note_distrust(self.env.now.moment)
        {
            tracing::warn!(%shard, "a client got a reply that fails its proof");
        }
    }

    fn ask_about_entity(&mut self, asker: Asker, ask: EntityAsk) {
        match (ask.entity().check(), &ask) {
            (Ok(()), _) => self.ask_leader(
                asker,
                self.env.view.shard_of(ask.entity()),
                |leader, env, _, tables, out| leader.handle_call(env, asker, ask, tables, out),
            ),
            (Err(error), EntityAsk::Invoke(request)) => {
                let refusal = Reply::refused(Refusal::BadRequest, error.to_string());
                let reply = if request.is_intact() { refusal } else { Reply::Garbled };
                self.out.refuse(asker, request.seal(), reply)
            }
            // Clients check its names, so this is damage.
            (Err(_), EntityAsk::ReadAll { .. }) => self.out.reply(asker, Reply::Garbled),
            (Err(error), _) => {
                self.out.reply(asker, Reply::refused(Refusal::BadRequest, error.to_string()))
            }
        }
    }

    fn handle_admin(&mut self, asker: Asker, ask: AdminAsk, sender: Sender) {
        let operation = ask.operation(sender);
        let shard = if let AdminAsk::Shard(shard, _) = ask { shard } else { ShardId::DIRECTORY };
        // A record with a wrong time would make those who poll the audit log skip others.
        if operation.is_some()
            && self.env.agreed_time().is_none()
            && self.replicas.get(&shard).is_some_and(|it| it.is_leader())
        {
            let message = "no two machines agree on the time, so the change cannot be recorded";
            return self.out.reply(asker, Reply::Unavailable { message: message.into() });
        }
        let answer = match ask {
            AdminAsk::Shard(shard, ask) => {
                return self.ask_leader(asker, shard, |leader, env, _, tables, out| {
                    leader.audit(asker, operation);
                    leader.handle_operator(env, asker, ask, sender, tables, out)
                });
            }
            AdminAsk::Backup(cut, shard, ask) => {
                return self.serve_cut(asker, &(cut, None), shard, ask);
            }
            AdminAsk::Export(cut, shard, ask, types) => {
                return self.serve_cut(asker, &(cut, Some(types)), shard, ask);
            }
            AdminAsk::Archive(shard, ask) => return self.serve_archiver(asker, shard, ask),
            AdminAsk::Directory(change) => return self.change_view(asker, change, operation),
            AdminAsk::Lane(LaneAsk::Recover(order)) => {
                self.take_recovery_order(order, sender.token)
            }
            AdminAsk::Lane(LaneAsk::EmptyReplica(shard)) => self.empty_replica(shard),
            AdminAsk::Lane(ask) => {
                return self.survey(Gathering::Answers { asker, ask, parts: Vec::new() });
            }
            AdminAsk::Node(..) => {
                AdminAnswer::Refused("a lane does not speak for its process".into())
            }
        };
        self.out.reply_admin(asker, answer);
    }

    pub(super) fn answer_for_lane(&mut self, ask: &LaneAsk) -> AdminAnswer {
        match ask {
            LaneAsk::Status => AdminAnswer::Status(self.status()),
            LaneAsk::Ping => AdminAnswer::Reached(self.ping_keepers()),
            LaneAsk::RollCall => self.answer_roll_call(),
            LaneAsk::TakeView(view) => self.take_planned_view(view.clone()),
            _ => self.scheduler.answer(ask).expect("all others are its own"),
        }
    }

    fn status(&mut self) -> LaneStatus {
        let awaits_worker = self.awaits_fences() && self.replicas.values().any(Replica::is_leader);
        let unerased_folders = self.unerased_folders();
        let Self { env, scheduler, out, .. } = self;
        let leaders = self.replicas.values_mut().filter_map(Replica::leader);
        let queues = leaders.flat_map(|(leader, _)| leader.service_queues(env)).collect();
        let (now, node) = (env.now.moment, env.config.node);
        // A replica that its shard has left may be the reason why the keeper is outvoted.
        let is_outvoted = env.config.forked.is_outvoted(now);
        let placed = self.replicas.iter().filter(|it| is_outvoted || env.view.gives(*it.0, node));
        let counted = placed.map(|(_, it)| it).filter(|replica| !replica.is_in_transit(now, node));
        LaneStatus {
            view_version: env.view.version.min(env.saved_view.version),
            counters: Counters { executions: scheduler.executions(), ..out.counters },
            shards: counted.map(|replica| replica.status(env)).collect(),
            workers: scheduler.health(),
            queues,
            activity: out.meter.read(env.now.moment),
            is_disk_full: env.is_disk_full,
            memory: self.local.disk.memory(),
            disk_full_in: self.disk_trend.time_until_full(),
            disk_use: self.disk_trend.disk_use(bytes_by_part(self.replicas.values())),
            sync_ms: self.local.disk.sync_time().unwrap_or_default().as_millis() as u64,
            is_stopping: self.local.fitness.is_draining,
            awaits_worker,
            unerased_folders,
        }
    }
}
