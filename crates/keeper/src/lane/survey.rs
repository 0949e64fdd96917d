//! Questions about the whole keeper. Each lane adds its part and passes the question to the next,
//! and the last one sends the answer.

use twinrun_proto::ShardId;
use twinrun_proto::admin::AdminAnswer;

use super::Lane;
use crate::Output;
use crate::io::{Gathering, Survey};
use crate::peer::Peer;

impl Lane {
    pub(super) fn survey(&mut self, mut gathering: Gathering) {
        match &mut gathering {
            // The balancer then treats it like any keeper that has fallen silent.
            Gathering::Census(_) if self.local.is_out_of_order(&self.env) => return,
            Gathering::Census(census) => self.add_to_census(census),
            Gathering::Answers { ask, parts, .. } => parts.push(self.answer_for_lane(ask)),
        }
        let Self { env, out, .. } = self;
        let next = env.config.lane + 1;
        if env.config.router.lanes().contains(&next) {
            return out.push(Output::Lane(next, Survey(Box::new(gathering))));
        }
        match gathering {
            Gathering::Census(census) => {
                // A follower must know for how long a keeper has been silent, in case it comes to lead.
                out.send_to_leader(ShardId::DIRECTORY, 0, Peer::Census(census.clone()));
                if out.knows_leader(ShardId::DIRECTORY) {
                    out.send_to_leader(ShardId::DIRECTORY, 1, Peer::Census(census));
                }
            }
            Gathering::Answers { asker, parts, .. } => {
                out.reply_admin(asker, AdminAnswer::Parts(parts));
            }
        }
    }
}
