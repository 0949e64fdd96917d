//! A keeper's life, from its flags to its exit.

use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tokio::time::timeout;
use twinrun_net::{Listener, Node, Purpose, shutdown_signal};
use twinrun_proto::timeline::Arriving;
use twinrun_proto::view::{Role, View};
use twinrun_storage::Storage;

use crate::data_dir::{DataDir, Folder, Past};
use crate::dialling::dial_peers;
use crate::disk_faults::storage_options;
use crate::founding::{Newcomer, answer_as_member};
use crate::gate::{self, Passage};
use crate::lane::Lanes;
use crate::listing::keep_listed;
use crate::restored_disk::identify_restore;
use crate::whereabouts::Whereabouts;
use crate::{Args, Sidecar, http, sidecar, threads};

/// How long a keeper that was told to stop waits for its peers to take over.
const DRAIN_TIME: Duration = Duration::from_secs(10);
/// The last part of that time, which is kept for answering the HTTP requests that still wait.
const ANSWER_TIME: Duration = Duration::from_secs(3);

/// Serves until SIGINT or SIGTERM, and then hands over its leaderships. The process should exit
/// when this returns: the lanes keep running.
pub fn run(args: Args, sidecar: Option<Sidecar>) -> anyhow::Result<()> {
    // Loading takes a while, in which a local cluster may lend most of the cores to other processes.
    let cores = twinrun_net::cores();
    twinrun_net::ignore_reload_signals();
    twinrun_net::logging::init();
    twinrun_net::log_relay::start()?;
    threads::stop_on_panic(&[http::THREAD_NAME, twinrun_telemetry::THREAD_NAME]);
    twinrun_net::allow_many_sockets()?;
    let https = args.https_certificate.clone();
    let node = Node::start_with_https(args.node.clone(), Role::Keeper, https)?;
    let config = node.config().context("the configuration is loaded at the start")?;
    let _exporting = twinrun_telemetry::start(&args.traces, &node)?;

    let data_dir = DataDir::at(&args.data_dir);
    let folder = data_dir.present_folder();
    data_dir.set_unowned_shards_aside()?;
    let mut whereabouts = Whereabouts::find(&args, &data_dir, &node)?;
    let mut past = data_dir.past(&whereabouts.owner, &config)?;
    if past.history().is_none() {
        whereabouts.disregard_home();
    }
    if let Past::Member(view) = &past {
        node.adopt_version(view.protocol)?;
    }
    // The ports stay closed while this loads, which tells the peers not to wait for us. A folder
    // that holds nothing is left untouched until the keeper has a history, and one that may be a
    // copy until it is admitted.
    let (holds_data, is_away) = (past != Past::Nothing, whereabouts.away.is_some());
    let storage = (holds_data && !is_away).then(|| open_storage(&args, &node)).transpose()?;
    let lock = is_away.then(|| data_dir.lock()).transpose()?;
    if holds_data {
        folder.check_in_place()?;
    }
    identify_restore(&mut past, &data_dir, &node)?;

    let runtime = threads::runtime_builder().build()?;
    let served = runtime.block_on(async {
        let mut told_to_stop = pin!(shutdown_signal());
        let mut listener = node.listen().await?;
        tracing::info!(node = %node.name(), links = %listener.address(), http = %args.http, cores, "starting");
        let newcomer = Newcomer::new(node.clone(), config, data_dir.clone(), past, sidecar.as_ref());
        let view = tokio::select! {
            view = newcomer.enter_cluster(&mut listener) => view?,
            error = folder.replaced(), if holds_data => return Err(error),
            () = &mut told_to_stop => return Ok(()),
        };
        // An empty keeper may have made its folder, or been given an empty volume, while it waited.
        let folder = if holds_data { folder } else { data_dir.present_folder() };
        if !is_away {
            whereabouts.try_to_settle();
        }
        let passage = tokio::select! {
            passage = gate::pass((&args, &node), &whereabouts, &view, &mut listener) => passage?,
            error = folder.replaced() => return Err(error),
            () = &mut told_to_stop => return Ok(()),
        };
        node.bind(view.history);
        drop(lock);
        // The lanes use it to the end, and nothing that was acknowledged waits in it.
        let storage = ManuallyDrop::new(storage.map_or_else(|| open_storage(&args, &node), Ok)?);
        let (disk, place) = ((view, data_dir, folder), (whereabouts, passage));
        serve((&args, sidecar), node, &storage, disk, place, listener, told_to_stop).await
    });
    std::mem::forget(runtime);
    served
}

fn open_storage(args: &Args, node: &Node) -> anyhow::Result<Storage> {
    let mut options = storage_options(node.faults().clone());
    options.memory_bytes = args.memory_mb.map(|mb| u64::from(mb) << 20);
    let storage = Storage::open(&args.data_dir, options)?;
    // A draft of the divergence reports would outlive every erasure. Storage has locked the folder.
    twinrun_net::files::remove_drafts(&args.data_dir)?;
    Ok(storage)
}

async fn serve(
    (args, sidecar): (&Args, Option<Sidecar>),
    node: Node,
    storage: &Storage,
    (view, data_dir, folder): (Arc<View>, DataDir, Folder),
    (whereabouts, passage): (Whereabouts, Passage),
    listener: Listener,
    told_to_stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    if let Some(caveat) = whereabouts.caveat()? {
        _ = node.disk_caveat().set(caveat);
    }
    let http_listener = twinrun_net::bind(args.http)?;
    let arrival = (whereabouts.probation.clone(), matches!(passage, Passage::Moved));
    // A copy of a disk has the timeline of its original, and must not write to that one's archive.
    let sidecar = sidecar.filter(|_| !matches!(passage, Passage::Copy(_)));
    let archiving = match (&passage, &sidecar) {
        (Passage::Copy(_), _) => twinrun_keeper::Archiving::Never,
        (_, Some(Sidecar { find_use: Some(_), .. })) => twinrun_keeper::Archiving::Always,
        _ => twinrun_keeper::Archiving::ByPolicy,
    };
    let lanes = Lanes::start(&node, storage, &data_dir, view, arrival, archiving)?;
    let as_copy = match passage {
        Passage::Copy(answer) => Some(answer),
        Passage::Member | Passage::Moved => {
            let lanes = lanes.clone();
            tokio::spawn(whereabouts.keep_recorded(move || lanes.are_all_ready()));
            None
        }
    };
    let http = http::Server::start(args, http_listener, &node, &lanes)?;
    let sidecar_ended = sidecar::start(sidecar, &node, &lanes)?;
    tokio::spawn(deal_links(listener, node.clone(), lanes.clone(), as_copy));
    tokio::spawn(crate::audit::keep_copied(node.clone(), lanes.clone()));
    tokio::spawn(dial_peers(node.clone(), lanes.clone()));
    let listing = tokio::spawn(keep_listed(node.clone(), lanes.clone()));

    let ending = tokio::select! {
        () = told_to_stop => Ok(()),
        misplaced = listing => misplaced?,
        Ok(error) = sidecar_ended => return Err(error),
        left_behind = follow_version(&node, lanes.watch_view()) => return left_behind,
        error = folder.replaced() => return Err(error),
    };
    tracing::info!("draining");
    let drain = async {
        lanes.drain().await;
        http.drain().await;
    };
    tokio::select! {
        drained = timeout(DRAIN_TIME, drain) => if drained.is_err() {
            tracing::warn!("stopping before the peers have taken everything over");
        },
        () = shutdown_signal() => tracing::warn!("stopping at once"),
        never = http.end_waits_after(DRAIN_TIME - ANSWER_TIME) => match never {},
    }
    ending
}

/// Fails if the cluster moves to a version that this build does not speak.
async fn follow_version(node: &Node, mut views: watch::Receiver<Arc<View>>) -> anyhow::Result<()> {
    loop {
        node.adopt_version(views.borrow_and_update().protocol)?;
        views.changed().await?;
    }
}

async fn deal_links(mut listener: Listener, node: Node, lanes: Lanes, as_copy: Option<Arriving>) {
    let checks = twinrun_net::shared_check::Checks::default();
    loop {
        match listener.accept().await {
            link if link.purpose == Purpose::Affiliation => {
                let standing = (lanes.standing(), lanes.view());
                tokio::spawn(answer_as_member(link, node.clone(), standing, as_copy.clone()));
            }
            link if link.purpose == Purpose::BuildCheck => {
                // A verdict may quote stored data, so it is only for those who may sample that.
                if link.peer.id().is_some_and(|worker| lanes.view().deploys_by_restart(worker)) {
                    tokio::spawn(checks.clone().serve(link));
                }
            }
            link => lanes.adopt(link),
        }
    }
}
