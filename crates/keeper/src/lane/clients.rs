//! Routes clients' calls to the shard's leader, or answers them for the lane.

use twinrun_proto::admin::{AdminAnswer, AdminAsk, Counters, LaneAsk, LaneStatus};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::{Entity, ShardId};

use super::survey::Gathering;
use super::{Asker, Context, Lane};
use crate::leader::Leader;
use crate::machine::Tables;
use crate::{ClientId, Output};

impl Lane {
    pub(super) fn handle_call(&mut self, client: ClientId, Call { number, ask }: Call) {
        let asker = Asker::Client(client, number);
        match ask {
            Ask::Invoke(request) => {
                if request.subject.entity.check().is_err() && !request.is_intact() {
                    self.cx.reply(asker, Reply::Garbled);
                } else if let Some(shard) = self.shard_of(asker, &request.subject.entity) {
                    self.ask_leader(asker, shard, |leader, cx, _| {
                        leader.invoke(cx, asker, request);
                        Ok(())
                    });
                }
            }
            Ask::Read { entity, nonce } => {
                if let Some(shard) = self.shard_of(asker, &entity) {
                    self.ask_leader(asker, shard, |leader, cx, tables| {
                        leader.read(cx, tables, asker, (entity, nonce))
                    });
                }
            }
            Ask::Recall { entity, key, nonce } => {
                if let Some(shard) = self.shard_of(asker, &entity) {
                    self.ask_leader(asker, shard, |leader, cx, tables| {
                        leader.recall(cx, tables, asker, (entity, key, nonce))
                    });
                }
            }
            Ask::Subscribe => self.subscribe(client, asker),
            Ask::Introduce(name) => self.cx.callers.introduce(client, name),
            Ask::Distrust(shard) => {
                if self.replicas.get(&shard).is_some_and(|replica| replica.is_leader())
                    && self.cx.fitness.note_distrust(self.cx.now.moment)
                {
                    tracing::warn!(%shard, "a client got a reply that fails its proof");
                }
            }
            Ask::Admin(ask) => self.handle_admin(asker, *ask),
        }
    }

    /// Redirects the asker if this lane does not lead the shard.
    pub(super) fn ask_leader(
        &mut self,
        asker: Asker,
        shard: ShardId,
        call: impl FnOnce(&mut Leader, &mut Context, &mut Tables) -> Result<(), Damaged>,
    ) {
        if !self.with_leader(shard, call) {
            self.cx.reply(asker, Reply::NotLeader(self.cx.other_leader(shard)));
        }
    }

    fn shard_of(&mut self, asker: Asker, entity: &Entity) -> Option<ShardId> {
        if let Err(error) = entity.check() {
            self.cx.reply(asker, Reply::refused(Refusal::BadRequest, error.to_string()));
            return None;
        }
        Some(self.cx.view.shard_of(entity))
    }

    fn subscribe(&mut self, client: ClientId, asker: Asker) {
        let cx = &mut self.cx;
        cx.subscribers.insert(client);
        if cx.speaks_for(ShardId::DIRECTORY) {
            cx.reply(asker, Reply::View(cx.view.clone()));
        }
        let here = cx
            .leaders
            .values()
            .filter(|known| cx.config.router.lane_of(known.shard) == cx.config.lane);
        cx.outputs.extend(here.map(|known| Output::Client(client, ToClient::Leader(*known))));
    }

    fn handle_admin(&mut self, asker: Asker, ask: AdminAsk) {
        let answer = match ask {
            AdminAsk::Shard(shard, ask) => {
                return self.ask_leader(asker, shard, |leader, cx, tables| {
                    leader.administer(cx, tables, (asker, ask))
                });
            }
            AdminAsk::Backup(cut, shard, ask) => return self.serve_cut(asker, cut, shard, ask),
            AdminAsk::Directory(change) => return self.change_view(asker, change),
            AdminAsk::Lane(LaneAsk::ForceRecovery(shard)) => match self.replicas.get_mut(&shard) {
                Some(replica) => match replica.force_recovery(self.cx.now.moment) {
                    true => AdminAnswer::Done,
                    false => AdminAnswer::Refused(format!("shard {shard} is not recovering here")),
                },
                None => AdminAnswer::NotFound(format!("this keeper does not hold shard {shard}")),
            },
            AdminAsk::Lane(ask) => {
                return self.survey(Gathering::Answers { asker, ask, parts: Vec::new() });
            }
            AdminAsk::Node(..) => {
                AdminAnswer::Refused("a lane does not speak for its process".into())
            }
        };
        self.cx.reply_admin(asker, answer);
    }

    pub(super) fn answer_for_lane(&mut self, ask: &LaneAsk) -> AdminAnswer {
        match ask {
            LaneAsk::Status => AdminAnswer::Status(self.status()),
            _ => self.cx.scheduler.answer(ask).expect("all others are its own"),
        }
    }

    fn status(&mut self) -> LaneStatus {
        let mut queues = Vec::new();
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.tell_leader(shard, |leader, cx| queues.extend(leader.service_queues(cx)));
        }
        let cx = &mut self.cx;
        let (now, node) = (cx.now.moment, cx.config.node);
        let counted = self.replicas.values().filter(|replica| !replica.is_in_transit(now, node));
        LaneStatus {
            counters: Counters { executions: cx.scheduler.executions(), ..cx.counters },
            shards: counted.map(|replica| replica.status(now, &cx.view)).collect(),
            workers: cx.scheduler.health(),
            queues,
            activity: cx.meter.read(cx.now.moment),
            is_disk_full: cx.is_disk_full,
        }
    }
}
