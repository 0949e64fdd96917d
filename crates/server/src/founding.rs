//! How a keeper comes to belong to a history: by founding one, or by joining its peers'.
//!
//! An empty disk proves nothing. The cluster may have moved on to other keepers long ago, so a
//! keeper never founds because it finds itself and the other founders empty. It founds only when an
//! operator asks, or when an operator has restored a backup onto its disk.
//!
//! One keeper draws the history, after it has seen that no founder has one, and the others then
//! join it like any newcomer. So two commands at once, or a crash halfway, still make one history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tokio::sync::Mutex;
use tokio::time::timeout;
use twinrun_client::survey::{self, Survey, Witness};
use twinrun_net::config::{Config, FOUNDING};
use twinrun_net::{Connection, Listener, Node, Peer, Retries, Scope};
use twinrun_proto::effect::Salt;
use twinrun_proto::timeline::{
    Affiliation, ArchiveChoice, Arriving, Beginning, NotFounded, RestoreId, StandingAsk,
};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{NodeId, Sealed, TimelineId};

use crate::Sidecar;
use crate::data_dir::{DataDir, Past};
use crate::restored_disk::UseCheck;

const ASK_TIME: Duration = Duration::from_secs(3);
/// A lone keeper that does not serve may be a stray, so silent peers get this long to outvote it.
const LONE_WITNESS_WAIT: Duration = Duration::from_secs(10);

/// A keeper that has just started. Clones share everything.
#[derive(Clone)]
pub struct Newcomer {
    node: Node,
    config: Arc<Config>,
    data_dir: DataDir,
    /// What its disk held at the start.
    past: Arc<Past>,
    use_check: Arc<UseCheck>,
    has_archive: bool,
    /// Locked while it decides, so that it takes one history only.
    view: Arc<Mutex<Option<Arc<View>>>>,
}

impl Newcomer {
    pub fn new(
        node: Node,
        config: Config,
        data_dir: DataDir,
        past: Past,
        sidecar: Option<&Sidecar>,
    ) -> Self {
        let find_use = sidecar.and_then(|it| it.find_use.clone());
        let has_archive = sidecar.is_some_and(|it| it.find_use.is_some());
        let use_check = UseCheck::new(past.restore_of(node.id()), past.holds(), find_use).into();
        let (config, past) = (config.into(), past.into());
        Self { node, config, data_dir, past, use_check, has_archive, view: Arc::default() }
    }

    /// Returns once the keeper has a history on its disk. Fails if its data is of another. The
    /// caller binds the node to that history.
    pub async fn enter_cluster(&self, listener: &mut Listener) -> anyhow::Result<Arc<View>> {
        let answer_all = async {
            loop {
                // Until the node is bound, the listener lets no other kind of link through.
                tokio::spawn(self.clone().answer(listener.accept().await));
            }
        };
        match &*self.past {
            Past::Member(view) => self.enter(view.clone()),
            _ => tokio::select! {
                view = self.await_history() => view,
                never = answer_all => never,
            },
        }
    }

    async fn await_history(&self) -> anyhow::Result<Arc<View>> {
        let (began, mut retries) = (Instant::now(), Retries::default());
        let mut last_complaint = String::new();
        loop {
            let unused = self.use_check.run().await;
            let survey = self.survey(|it| it.witnesses.iter().any(|it| self.settles_it(it))).await;
            let mut view = self.view.lock().await;
            if view.is_none() {
                self.check_still_empty()?;
                let chosen = self.choose(&survey, began.elapsed())?;
                *view = chosen.map(|chosen| self.enter(chosen)).transpose()?;
            }
            if let Some(view) = view.as_ref() {
                return Ok(view.clone());
            }
            drop(view);
            // A keeper that died just before its peers began may still join them.
            if survey.witnesses.iter().all(|it| it.standing.history().is_none()) {
                unused?;
            }
            let complaint = survey.complaint(self.past.history()).to_string();
            if complaint != last_complaint {
                tracing::warn!(peers = complaint, "this keeper has no cluster to join yet");
                last_complaint = complaint;
            }
            retries.wait().await;
        }
    }

    async fn answer(self, link: Connection) {
        answer(link, &self.node, async |ask| match ask {
            StandingAsk::Tell | StandingAsk::TellIfCopy => self.standing().map_err(refused),
            StandingAsk::Found(archive) => self.found(archive).await,
            _ => Err(refused("it has yet to join a cluster")),
        })
        .await;
    }

    /// It never waits for the lock: a keeper that holds its own may be surveying this one.
    fn standing(&self) -> anyhow::Result<Affiliation> {
        let view = self.view.try_lock().ok().and_then(|view| view.clone());
        let machine = self.node.machine().clone();
        Ok(match (view, self.past.history()) {
            (Some(view), _) => {
                Affiliation::Member { view, is_serving: false, is_on_probation: true, machine }
            }
            (None, Some(history)) => Affiliation::Viewless(history),
            (None, None) => {
                self.check_still_empty()?;
                // No history is drawn until every founder says that it waits.
                ensure!(
                    self.use_check.has_passed(),
                    "its archive has yet to clear its restored disk"
                );
                let (holds, restore) = (self.past.holds(), self.restore());
                Affiliation::Waiting {
                    holds,
                    restore,
                    founding: self.config.founding_seal(),
                    has_archive: self.has_archive,
                    machine,
                }
            }
        })
    }

    /// Fails if the disk held nothing at the start, and holds something now.
    fn check_still_empty(&self) -> anyhow::Result<()> {
        if *self.past == Past::Nothing
            && self.data_dir.past(&self.node.identity(), &self.config)? != Past::Nothing
        {
            return Err(self.data_dir.changed());
        }
        Ok(())
    }

    fn restore(&self) -> Option<RestoreId> {
        self.past.restore_of(self.node.id())
    }

    fn settles_it(&self, witness: &Witness) -> bool {
        witness.is_serving()
            && self.past.history().is_none_or(|it| witness.standing.history() == Some(it))
    }

    fn choose(&self, survey: &Survey, waited: Duration) -> anyhow::Result<Option<View>> {
        let bound = self.past.history();
        if let Some((view, witness)) = survey.best(bound) {
            let is_credible = bound.is_some()
                || witness.is_serving()
                || survey.votes_for(view.history) > 1
                || survey.failures.is_empty()
                || waited > LONE_WITNESS_WAIT;
            if is_credible {
                self.check_fit(view.beginning, &witness.address)?;
                self.check_began_here(view, &witness.address)?;
            }
            return Ok(is_credible.then(|| View::clone(view)));
        }
        let Past::Unstarted(view) = &*self.past else { return Ok(None) };
        let holders = self.holders(survey)?;
        let has_every_shard = || {
            let is_held = |shard| view.replicas(shard).any(|it| holders.contains(&it));
            view.shards().all(is_held)
        };
        let is_first = self.founders().find(|it| holders.contains(it)) == Some(self.node.id());
        let may_start = is_first && self.check_founders(survey).is_ok() && has_every_shard();
        // An upgrade is not refused, as its data is on those machines already.
        if may_start && view.beginning.is_backup() {
            check_machines(view, survey)?;
            check_restored_twice(view, &holders)?;
        }
        let mut view = View::clone(view);
        view.added.restores = restores(survey);
        Ok(may_start.then(|| with_new_history(view)))
    }

    /// An earlier restore of the same backup has the same beginning. Its history has moved on, and
    /// its services may have been resumed.
    fn check_began_here(&self, theirs: &View, address: &str) -> anyhow::Result<()> {
        let began_with = theirs.added.restores.get(&self.node.id());
        ensure!(
            self.restore().is_none_or(|ours| began_with == Some(&ours)),
            "the keeper at {address} has timeline {}, which began without this restored disk; \
             two restores must never be mixed, so restore that keeper again if it is left over \
             from an earlier one, or else empty this keeper's data directory",
            theirs.history
        );
        Ok(())
    }

    /// The waiting keepers whose disks hold the same data as this one's.
    fn holders(&self, survey: &Survey) -> anyhow::Result<BTreeSet<NodeId>> {
        let mut holders = BTreeSet::new();
        for Witness { keeper, address, standing, .. } in &survey.witnesses {
            if let Affiliation::Waiting { holds, .. } = standing
                && *holds != Beginning::Empty
            {
                self.check_fit(*holds, address)?;
                holders.insert(*keeper);
            }
        }
        Ok(holders)
    }

    fn check_fit(&self, theirs: Beginning, address: &str) -> anyhow::Result<()> {
        let ours = self.past.holds();
        if ours != Beginning::Empty && ours != theirs.with_salt_of_copy(None) {
            bail!(
                "this keeper starts from {ours}, and the one at {address} from {theirs}; they must \
                 never be mixed, so set aside the data directory that is wrong"
            );
        }
        Ok(())
    }

    async fn found(&self, archive: ArchiveChoice) -> Result<Affiliation, NotFounded> {
        let first = &self.config.founders[0];
        if first.name != *self.node.name() {
            let asked =
                survey::order(&self.node.dialer(), &first.address, StandingAsk::Found(archive))
                    .await;
            return asked
                .map_err(|why| NotFounded::Unreachable(format!("{}: {why}", first.name)))?;
        }
        let mut view = self.view.lock().await;
        if let Some(view) = &*view {
            return Err(already_founded(&self.node, view.history));
        }
        let survey = self.survey(|_| false).await;
        self.check_founders(&survey)?;
        for Witness { address, standing, .. } in &survey.witnesses {
            if let Affiliation::Waiting { holds, .. } = standing
                && *holds != Beginning::Empty
            {
                return Err(NotFounded::Refused(format!(
                    "the keeper at {address} holds {holds}, and such a cluster starts by itself"
                )));
            }
        }
        let beginning = Beginning::Founding(new_salt());
        let founded = View { beginning, ..self.config.founding_view() };
        check_machines(&founded, &survey)?;
        if archive == ArchiveChoice::Required {
            check_archive(&survey)?;
        }
        let founded = self.enter(with_new_history(founded)).map_err(refused)?;
        *view = Some(founded.clone());
        let machine = self.node.machine().clone();
        Ok(Affiliation::Member {
            view: founded,
            is_serving: false,
            is_on_probation: false,
            machine,
        })
    }

    /// No keeper in reach has a history, and every founder waits with the same configuration.
    fn check_founders(&self, survey: &Survey) -> Result<(), NotFounded> {
        for Witness { address, standing, .. } in &survey.witnesses {
            if let Some(history) = standing.history() {
                let keeper = format!("the keeper at {address}");
                return Err(NotFounded::Already { keeper, history });
            }
        }
        for founder in &self.config.founders {
            match survey.of(NodeId::of(&founder.name)).map(|witness| &witness.standing) {
                Some(Affiliation::Waiting { founding, .. })
                    if *founding == self.config.founding_seal() => {}
                Some(_) => {
                    return Err(NotFounded::Refused(format!(
                        "{FOUNDING} must be the same in every configuration, and {}'s differ",
                        founder.name
                    )));
                }
                None => {
                    let (name, address) = (&founder.name, &founder.address);
                    return Err(NotFounded::Unreachable(format!(
                        "{name} does not answer at {address}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// The history is on the disk before anyone hears of it.
    fn enter(&self, view: View) -> anyhow::Result<Arc<View>> {
        let (has, says) = (view.shape.copies, self.config.copies);
        ensure!(has == says, "the cluster runs {has} copies, and the configuration says {says}");
        // Storage has locked any folder that held something.
        let _lock = (*self.past == Past::Nothing).then(|| self.data_dir.lock()).transpose()?;
        self.check_still_empty()?;
        // A restart writes nothing here, as its disk may be full.
        if !matches!(*self.past, Past::Member(_)) || !self.data_dir.is_bound()? {
            self.data_dir.enter(&self.node.identity(), &view)?;
        }
        tracing::info!(timeline = %view.history, "this keeper belongs to a cluster");
        Ok(Arc::new(view))
    }

    async fn survey(&self, is_enough: impl Fn(&Survey) -> bool) -> Survey {
        Survey::take(&self.node.dialer(), &self.node.contacts(), Duration::ZERO, is_enough).await
    }

    fn founders(&self) -> impl Iterator<Item = NodeId> {
        self.config.founders.iter().map(|founder| NodeId::of(&founder.name))
    }
}

/// Answers for a keeper that has opened its replicas. `as_copy` is set if it did so as a copy.
pub async fn answer_as_member(
    link: Connection,
    node: Node,
    (standing, view): (Affiliation, Arc<View>),
    as_copy: Option<Arriving>,
) {
    let asker = link.peer.id().filter(|_| link.peer.role() == Some(Role::Keeper));
    answer(link, &node, async |ask| match ask {
        StandingAsk::Tell => Ok(standing),
        StandingAsk::TellIfCopy => Ok(as_copy.map_or(standing, Affiliation::Arriving)),
        StandingAsk::Found(_) => Err(already_founded(&node, view.history)),
        StandingAsk::FindNamesake => {
            let asker = asker.ok_or_else(|| refused("only a keeper may ask that"))?;
            let found = survey::find_keeper(&node.dialer(), &view, asker).await;
            found.ok_or_else(|| refused("no such keeper answers"))
        }
        StandingAsk::DiskMoved if as_copy.is_some() => Err(refused("it was opened as a copy")),
        StandingAsk::DiskMoved => Ok(standing),
        StandingAsk::DiskCopied => {
            as_copy.map(Affiliation::Arriving).ok_or_else(|| refused("it runs on its own disk"))
        }
    })
    .await;
}

/// Takes one question from the link, and checks that its asker may put it.
pub async fn answer(
    link: Connection,
    node: &Node,
    reply: impl AsyncFnOnce(StandingAsk) -> Result<Affiliation, NotFounded>,
) {
    let is_admin = matches!(&link.peer, Peer::Client(it) if it.scope == Scope::Admin);
    let may_found = is_admin || link.peer.role() == Some(Role::Keeper);
    let may_read = !matches!(&link.peer, Peer::Client(it) if !it.scope.includes(Scope::Read));
    let (sender, mut receiver) = link.split();
    let standing = match timeout(ASK_TIME, receiver.recv()).await {
        Ok(Ok(StandingAsk::Found(_))) if !may_found => Err(NotFounded::Forbidden),
        Ok(Ok(StandingAsk::DiskMoved | StandingAsk::DiskCopied)) if !is_admin => {
            Err(NotFounded::Forbidden)
        }
        // A standing holds the whole view.
        Ok(Ok(_)) if !may_read => Err(NotFounded::MayNotRead),
        Ok(Ok(ask)) => reply(ask).await,
        _ => return,
    };
    sender.send(&Sealed::new((node.incarnation(), standing)));
    // A large view takes more than one write, so the link stays until the other end hangs up.
    let _ = timeout(ASK_TIME, receiver.recv()).await;
}

/// One keeper that has an archive binds the others to it.
fn check_archive(survey: &Survey) -> Result<(), NotFounded> {
    let has_one =
        |it: &Witness| matches!(it.standing, Affiliation::Waiting { has_archive: true, .. });
    survey.witnesses.iter().any(has_one).then_some(()).ok_or_else(|| {
        refused(
            "no keeper has an archive, so history would stay on their disks until those are full: \
             start the keepers with --archive, or else add --without-archive and set a limit with \
             `twinrun retention --keep-history`",
        )
    })
}

/// A reply needs only two replicas, so one machine that held two could take a commit with it.
fn check_machines(view: &View, survey: &Survey) -> Result<(), NotFounded> {
    for shard in view.shards() {
        let mut taken = BTreeMap::new();
        for witness in view.replicas(shard).filter_map(|keeper| survey.of(keeper)) {
            if let Affiliation::Waiting { machine, .. } = &witness.standing
                && let Some(other) = taken.insert(machine, &witness.address)
            {
                return Err(NotFounded::Refused(format!(
                    "the founders at {other} and {} are both on machine {machine}, whose loss \
                     would lose commits: move one, or correct its --machine",
                    witness.address
                )));
            }
        }
    }
    Ok(())
}

/// If a shard's only restored disk were lost before a peer had copied it, its keepers would start it empty.
fn check_restored_twice(view: &View, restored: &BTreeSet<NodeId>) -> anyhow::Result<()> {
    for shard in view.shards() {
        ensure!(
            view.replicas(shard).filter(|keeper| restored.contains(keeper)).count() > 1,
            "shard {shard} has only one restored keeper, whose loss would empty it: stop the \
             founders that have no data, and restore the backup on each"
        );
    }
    Ok(())
}

fn restores(survey: &Survey) -> BTreeMap<NodeId, RestoreId> {
    let restore = |witness: &Witness| match witness.standing {
        Affiliation::Waiting { restore, .. } => Some((witness.keeper, restore?)),
        _ => None,
    };
    survey.witnesses.iter().filter_map(restore).collect()
}

pub fn refused(error: impl std::fmt::Display) -> NotFounded {
    NotFounded::Refused(format!("{error:#}"))
}

fn with_new_history(view: View) -> View {
    let beginning = view.beginning.with_salt_of_copy(Some(new_salt()));
    View { history: TimelineId(rand::random_range(1..=u64::MAX)), beginning, ..view }
}

fn new_salt() -> Salt {
    Salt::new(rand::random_range(1..=u64::MAX))
}

pub fn already_founded(node: &Node, history: TimelineId) -> NotFounded {
    NotFounded::Already { keeper: node.name().to_string(), history }
}
