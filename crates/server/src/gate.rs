//! Holds back a keeper that starts in a new place, until its peers or an operator let it in.
//!
//! [`twinrun_keeper::arrival`] decides. This asks the peers for it, tells callers what the keeper
//! waits for, and takes the operator's word.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::watch;
use twinrun_client::admin::wall_clock;
use twinrun_client::survey;
use twinrun_keeper::arrival::{Admission, Arrival};
use twinrun_net::{Connection, Listener, Node, Retries};
use twinrun_proto::NodeId;
use twinrun_proto::timeline::{Affiliation, Arriving, StandingAsk};
use twinrun_proto::view::View;

use crate::founding::{already_founded, answer, refused};
use crate::whereabouts::Whereabouts;
use crate::{Args, http};

const ASK_AT_LEAST_EVERY: Duration = Duration::from_millis(500);

/// On what terms a keeper may open its replicas.
#[derive(Clone)]
pub(crate) enum Passage {
    Member,
    /// As a member, on the word of an operator that its original will never run again.
    Moved,
    /// Only to be backed up, under another cluster's credentials. This is its answer when the
    /// operator's command is repeated.
    Copy(Arriving),
}

struct Gate {
    node: Node,
    whereabouts: Whereabouts,
    shown: Mutex<Arriving>,
    arrival: Mutex<Arrival>,
    operators_word: watch::Sender<Option<Passage>>,
}

/// Returns at once for a keeper that is where it was. Fails if it is on a peer's machine.
pub(crate) async fn pass(
    (args, node): (&Args, &Node),
    whereabouts: &Whereabouts,
    view: &Arc<View>,
    listener: &mut Listener,
) -> anyhow::Result<Passage> {
    let (machine, is_away) = (node.machine().clone(), whereabouts.away.is_some());
    let mut arrival = Arrival::new(node.id(), machine.clone(), view.clone(), is_away);
    if whereabouts.has_timeline {
        arrival = arrival.returning_at(node.address());
    }
    let unasked = arrival.judge(&[]);
    let (history, cluster) = (view.history, whereabouts.owner.cluster.clone());
    let gate = Arc::new(Gate {
        node: node.clone(),
        whereabouts: whereabouts.clone(),
        shown: Mutex::new(Arriving {
            history,
            cluster,
            machine,
            is_away,
            waits_for: "".into(),
            copy_since: None,
        }),
        arrival: Mutex::new(arrival),
        operators_word: watch::Sender::new(None),
    });
    if gate.act_on(unasked)? {
        return Ok(Passage::Member);
    }

    let mut word = gate.operators_word.subscribe();
    let answer_all = async {
        loop {
            // Until the node is bound, the listener lets no other kind of link through.
            tokio::spawn(gate.clone().answer(listener.accept().await));
        }
    };
    let reason = || format!("this keeper has not started, as {}", gate.shown.lock().waits_for);
    let port = twinrun_net::bind(args.http)?;
    let passage = tokio::select! {
        biased;
        word = word.wait_for(Option::is_some) => word?.clone().expect("it was awaited"),
        admitted = gate.await_peers() => admitted.map(|()| Passage::Member)?,
        never = answer_all => never,
        never = http::refuse_all(args, port, node, reason) => match never {},
    };
    tracing::info!("this keeper has been admitted");
    Ok(passage)
}

impl Gate {
    async fn await_peers(&self) -> anyhow::Result<()> {
        // Keepers that accept these credentials are copies too, and admit nobody.
        if self.has_other_credentials() {
            return std::future::pending().await;
        }
        let mut retries = Retries::up_to(ASK_AT_LEAST_EVERY);
        loop {
            let answers = self.ask_around().await;
            let admission = self.arrival.lock().judge(&answers);
            if self.act_on(admission)? {
                return Ok(());
            }
            retries.wait().await;
        }
    }

    /// The original may be out of this keeper's reach, or behind the same address. So each peer is
    /// also asked whom it reaches under this keeper's name.
    async fn ask_around(&self) -> Vec<(NodeId, Affiliation)> {
        let (dialer, mut addresses) = (self.node.dialer(), self.arrival.lock().addresses());
        addresses.extend(self.node.contacts());
        let direct = addresses.iter().map(|it| survey::tell(&dialer, it));
        let may_be_copy = self.arrival.lock().may_be_copy();
        let relays = addresses.iter().filter(|_| may_be_copy);
        let relayed = relays.map(|it| survey::find_namesake(&dialer, it));
        let (direct, relayed) = join(join_all(direct), join_all(relayed)).await;
        let direct = direct.into_iter().flatten().map(|it| (it.keeper, it.standing));
        direct.chain(relayed.into_iter().flatten().map(|it| (self.node.id(), it))).collect()
    }

    /// Returns whether the keeper may start.
    fn act_on(&self, admission: Admission) -> anyhow::Result<bool> {
        let (name, machine) = (self.node.name(), self.node.machine());
        let command = format!("`twinrun disk moved {name}`");
        let waits_for = match (admission, self.whereabouts.away) {
            (Admission::Granted, _) => return Ok(true),
            (Admission::SharesMachine(peer), _) => bail!(
                "{peer} shares shards with this keeper and is also on machine {machine}, whose \
                 loss would lose commits: move one, or correct its --machine"
            ),
            _ if self.has_other_credentials() => "its data directory is a copy of the data of \
                another cluster: run `twinrun disk copied` to make a new cluster from it, or else \
                correct --credentials or --data-dir"
                .into(),
            (Admission::OriginalRuns, _) => format!(
                "its data directory is a copy, and the original {name} has answered: if this one \
                 is to replace it, stop the original for good and run {command}; for a rehearsal, \
                 see `twinrun disk copied --help`"
            ),
            (Admission::Awaits(peers), Some(why)) => format!(
                "its data directory may be a copy ({why}), and it waits for {} to answer from \
                 disks that are not: if the original will never run again, run {command}; for a \
                 rehearsal, see `twinrun disk copied --help`",
                peers.join(", ")
            ),
            (Admission::AwaitsCluster, _) => format!(
                "it has a new address, as a copy of it would, and no other keeper runs: start one \
                 at its old address, or if the original will never run again, run {command}"
            ),
            (Admission::Awaits(peers), None) => format!(
                "it has moved to machine {machine}, and waits to hear that {} will not vote there: \
                 start the other keepers, or if none will ever run there, run {command}",
                peers.join(", ")
            ),
        };
        let mut shown = self.shown.lock();
        if shown.waits_for != waits_for {
            tracing::warn!(cause = waits_for, "this keeper opens no replica yet");
            shown.waits_for = waits_for;
        }
        Ok(false)
    }

    async fn answer(self: Arc<Self>, link: Connection) {
        answer(link, &self.node, async |ask| {
            let mut shown = self.shown.lock().clone();
            match ask {
                StandingAsk::Tell | StandingAsk::TellIfCopy => {}
                StandingAsk::Found(_) => return Err(already_founded(&self.node, shown.history)),
                StandingAsk::FindNamesake => return Err(refused("this keeper has not started")),
                StandingAsk::DiskMoved => self.take_as_moved().await.map_err(refused)?,
                StandingAsk::DiskCopied => self.take_as_copy(&mut shown).map_err(refused)?,
            }
            Ok(Affiliation::Arriving(shown))
        })
        .await;
    }

    async fn take_as_moved(&self) -> anyhow::Result<()> {
        ensure!(!self.has_other_credentials(), "its disk holds the data of another cluster");
        let answers = self.ask_around().await;
        let mut arrival = self.arrival.lock();
        ensure!(!arrival.finds_original(&answers), "its original still runs: stop that for good");
        if let Admission::SharesMachine(peer) = arrival.judge(&answers) {
            bail!("{peer} runs on the same machine");
        }
        self.whereabouts.put_on_probation();
        tracing::warn!("an operator says that this keeper's disk has moved here");
        self.operators_word.send_replace(Some(Passage::Moved));
        Ok(())
    }

    /// TLS keeps such a keeper from all nodes and callers of the cluster that it came from. With no
    /// worker it runs no handler, and sends no effect.
    fn take_as_copy(&self, shown: &mut Arriving) -> anyhow::Result<()> {
        ensure!(
            self.has_other_credentials(),
            "it has the credentials of the cluster that was copied, whose nodes it must never meet: \
             make new ones with `twinrun init`, and start it with those"
        );
        shown.copy_since = Some(self.whereabouts.mark_as_copy(wall_clock())?);
        self.node.shun_workers();
        tracing::warn!("an operator says that this keeper's disk is a copy, to be backed up");
        self.operators_word.send_replace(Some(Passage::Copy(shown.clone())));
        Ok(())
    }

    fn has_other_credentials(&self) -> bool {
        self.whereabouts.owner.cluster != self.node.identity().cluster
    }
}
