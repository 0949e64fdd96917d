//! Where the directory is led: answers the keepers that ask which view is the cluster's.
//!
//! A deposed leader may not know that it is one. So a question is answered only once an entry that
//! was logged after it has been proven.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinrun_proto::view::View;
use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use super::Lane;
use crate::asker::Asker;
use crate::peer::Peer;
use crate::view_trust::{ViewSummary, ViewTrust};

/// Each keeper's open questions, with the index at which the log ended when they came.
#[derive(Default)]
pub struct ViewQuestions(BTreeMap<(NodeId, u64), u64>);

impl Lane {
    pub(super) fn ask_for_view(&mut self, from: NodeId, question: u64) {
        match self.replicas.get(&ShardId::DIRECTORY).filter(|it| it.load().is_some()) {
            Some(directory) => {
                self.view_questions.0.entry((from, question)).or_insert(directory.last_index());
            }
            None => self.view_questions.0.clear(),
        }
        self.ask_leader(Asker::Keeper(from, 0), ShardId::DIRECTORY, |leader, _, _, _, _| {
            leader.restate_view();
            Ok(())
        });
    }

    /// This lane's directory replica has just proven the view, which is the last that it stores.
    pub(super) fn announce_view(&mut self, view: Arc<View>, seal: Seal) {
        let Some(directory) = self.replicas.get(&ShardId::DIRECTORY) else { return };
        let (proven, lineage) = directory.proven();
        let trust = ViewTrust::Proven { lineage: lineage.tip() };
        let mut answers = BTreeMap::<NodeId, Vec<u64>>::new();
        for ((keeper, question), _) in
            self.view_questions.0.extract_if(.., |_, asked_at| *asked_at < proven.index)
        {
            answers.entry(keeper).or_default().push(question);
        }
        let summary = ViewSummary { version: view.version, seal, trust };
        for (keeper, questions) in answers {
            let about = Sealed::new((summary, questions));
            let past = lineage.tips_so_far().map(Sealed::new);
            self.out.send(keeper, Peer::View { view: view.clone(), about, past });
        }
        self.spread_view(view, seal, trust);
    }
}
