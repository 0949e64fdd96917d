//! Asks the directory's leader for a keeper that cannot reach it.
//!
//! A keeper that slept through the others' restart shares no lineage with them, so they take it for a
//! rehearsal's until the directory has answered it. The answer reaches it as the carrier's own word, and
//! so makes no second witness of the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinrun_proto::view::View;
use twinrun_proto::{NodeId, Sealed, ShardId};

use super::Lane;
use crate::peer::Peer;
use crate::view_trust::ViewSummary;

/// Each keeper's last question.
#[derive(Default)]
pub struct CarriedQuestions(BTreeMap<NodeId, u64>);

impl Lane {
    pub(super) fn carry_question(&mut self, from: NodeId, question: u64) {
        self.carried_questions.0.insert(from, question);
        self.out.send_to_leader(ShardId::DIRECTORY, 0, Peer::AskView(Sealed::new(question)));
    }

    /// An answer of another lineage than this lane's may be a rehearsal's, which must not gain this
    /// keeper as a witness.
    pub(super) fn carry_answers(
        &mut self,
        view: &Arc<View>,
        (summary, answers): &(ViewSummary, Vec<u64>),
    ) {
        if summary.trust != self.env.view_trust {
            return;
        }
        let answered = self.carried_questions.0.extract_if(.., |_, it| answers.contains(it));
        for (keeper, question) in answered {
            let about = Sealed::new((*summary, vec![question]));
            self.out.send(keeper, Peer::View { view: view.clone(), about });
        }
    }
}
