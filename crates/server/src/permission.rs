//! Who may ask what. Every call passes here before a lane sees it.

use twinrun_net::{Peer, Resource, Rights, Scope};
use twinrun_proto::admin::{AdminAsk, LaneAsk, NodeAsk, ShardAsk};
use twinrun_proto::client::Ask;
use twinrun_proto::commits::{ColdAsk, PastAsk};
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::request::Cancellation;
use twinrun_proto::view::{Change, Role, View};

/// An error tells the caller why not.
pub(crate) fn check(caller: &Peer, ask: &Ask) -> Result<(), String> {
    if let Ask::Admin(admin, ..) = ask
        && let AdminAsk::Directory(Change::Join(node)) = &**admin
    {
        let is_itself =
            matches!(caller, Peer::Node(it) if it.name == node.name && it.role == node.role);
        return require(is_itself, || "a node joins with its own certificate".into());
    }
    match caller {
        // A keeper's HTTP server checks its callers' tokens before it asks for them.
        Peer::Node(node) if node.role == Role::Keeper => Ok(()),
        Peer::Node(worker) => {
            let is_own_report = matches!(ask, Ask::Admin(admin, ..) if matches!(&**admin,
                AdminAsk::Shard(_, ShardAsk::Report(it)) if it.token.worker == worker.id()));
            let is_for_own_claims = matches!(ask, Ask::Admin(admin, ..) if matches!(**admin,
                AdminAsk::Shard(_, ShardAsk::Claims(of, _)) if of == worker.id()));
            // By these it finds the shard to which a split has moved a claim, and whether its effect has ended.
            let is_tracing_a_claim = matches!(ask, Ask::Admin(admin, ..) if matches!(**admin, AdminAsk::Shard(_, ShardAsk::Slots | ShardAsk::List(ListAsk::Effect(_)))));
            require(
                is_own_report
                    || is_for_own_claims
                    || is_tracing_a_claim
                    || matches!(ask, Ask::Subscribe | Ask::Introduce(_)),
                || "a worker may only join, and report on its own claims".into(),
            )
        }
        Peer::Client(_) if is_for_keepers(ask) => {
            Err("only keepers copy audit records and move history".into())
        }
        Peer::Client(_) if is_for_workers(ask) => Err("only a worker reports on its claims".into()),
        Peer::Client(rights) => rights.check(scope_needed(ask), resource(rights, ask)),
    }
}

/// Puts the link's token and its reach on a call, in place of whatever the caller says. Only a keeper is believed, as
/// its HTTP server asks for callers whose tokens it has checked.
#[inline]
pub(crate) fn attribute(caller: &Peer, ask: &mut Ask) {
    let rights = match caller {
        Peer::Node(node) if node.role == Role::Keeper => return,
        Peer::Node(_) => None,
        Peer::Client(rights) => Some(rights),
    };
    let token = rights.map(|it| it.token);
    match ask {
        Ask::Recall { entity, reach, .. } | Ask::Cancel(Cancellation { entity, .. }, reach, _) => {
            *reach = rights.and_then(|it| it.reach(entity))
        }
        Ask::Invoke(request) => request.set_token(token),
        Ask::Admin(_, _, sender) => sender.token = token,
        _ => {}
    }
}

fn is_for_keepers(ask: &Ask) -> bool {
    matches!(ask, Ask::Admin(admin, ..) if matches!(**admin, AdminAsk::Shard(_, ShardAsk::KeepAudit(_) | ShardAsk::Relocate(_) | ShardAsk::LastCut(_))))
}

fn is_for_workers(ask: &Ask) -> bool {
    matches!(ask, Ask::Admin(admin, ..) if matches!(**admin, AdminAsk::Shard(_, ShardAsk::Report(_))))
}

fn resource<'a>(rights: &Rights, ask: &'a Ask) -> Resource<'a> {
    match ask {
        // This spares most payments the search for their handler's name.
        _ if rights.handlers.is_none() => Resource::Other,
        Ask::Invoke(request) => Resource::Handler(request.entity(), request.handler()),
        Ask::Recall { entity, .. } => Resource::Key(entity),
        Ask::Cancel(cancellation, ..) => Resource::Key(&cancellation.entity),
        Ask::Subscribe | Ask::Introduce(_) | Ask::Doubt(_) => Resource::Discovery,
        Ask::Admin(admin, ..) => match **admin {
            AdminAsk::Directory(Change::Nothing) | AdminAsk::Node(_, NodeAsk::Catalog) => {
                Resource::Discovery
            }
            _ => Resource::Other,
        },
        _ => Resource::Other,
    }
}

/// Whether this is a worker that checks its new program against stored data before it joins. Only
/// one whose program may take over does, and any entity's state can then be dispatched to it anyway.
pub(crate) fn is_check_before_joining(caller: &Peer, ask: &Ask, view: &View) -> bool {
    use ShardAsk::{Census, Resumptions, Sample};
    matches!(ask, Ask::Admin(admin, ..) if matches!(**admin,
        AdminAsk::Shard(_, Sample { .. } | Census { .. } | Resumptions(_))
            | AdminAsk::Node(_, NodeAsk::Catalog)))
        && matches!(caller, Peer::Node(worker) if view.deploys_by_restart(worker.id()))
}

/// A complaint has no evidence. From a caller who may not move leaders, it only has one check itself.
pub(crate) fn weigh_complaint(caller: &Peer, ask: &mut Ask) {
    if let Ask::Distrust(shard) = *ask
        && check(caller, ask).is_err()
    {
        *ask = Ask::Doubt(shard);
    }
}

fn scope_needed(ask: &Ask) -> Scope {
    match ask {
        Ask::Read { .. } | Ask::Recall { .. } | Ask::Subscribe | Ask::Introduce(_) => Scope::Read,
        Ask::ReadAll { .. } | Ask::Doubt(_) => Scope::Read,
        Ask::Invoke(request) if request.is_query() => Scope::Read,
        Ask::Invoke(request) if request.is_deletion() => Scope::Delete,
        Ask::Invoke(_) | Ask::Cancel(..) => Scope::Invoke,
        Ask::Distrust(_) => Scope::Admin,
        Ask::Admin(admin, ..) => match **admin {
            AdminAsk::Shard(_, ShardAsk::Past(PastAsk::Feed(_)) | ShardAsk::WatchFeed(_)) => {
                Scope::Feed
            }
            AdminAsk::Node(_, NodeAsk::ColdHistory(ref ask)) => match ask.clone().open() {
                Some(ColdAsk::History { .. }) => Scope::Read,
                Some(ColdAsk::Scan { .. }) => Scope::Feed,
                Some(ColdAsk::Check(_) | ColdAsk::Content { .. }) | None => Scope::Admin,
            },
            AdminAsk::Shard(_, ShardAsk::List(ref ask) | ShardAsk::Estimate(ref ask)) => {
                match ask {
                    ListAsk::Page { list: List::Audit(_), .. } => Scope::Feed,
                    ListAsk::Page { list: List::Loans, .. } => Scope::Admin,
                    ListAsk::Page { list: List::Effects(_) | List::ParkedSends, .. }
                    | ListAsk::Page { list: List::Interventions | List::Timers, .. }
                    | ListAsk::Effect(_)
                    | ListAsk::FirstSettlement(_)
                    | ListAsk::Names(_)
                    | ListAsk::Index(_) => Scope::Read,
                }
            }
            AdminAsk::Export(..) | AdminAsk::Shard(_, ShardAsk::CatchUp) => Scope::Feed,
            AdminAsk::Lane(LaneAsk::Status | LaneAsk::Ping)
            | AdminAsk::Directory(Change::Nothing)
            | AdminAsk::Node(_, NodeAsk::Catalog | NodeAsk::HttpAnswers | NodeAsk::DiskCaveat)
            | AdminAsk::Shard(
                _,
                ShardAsk::Slots
                | ShardAsk::Past(PastAsk::History(_) | PastAsk::Spans(_) | PastAsk::Deleted(_))
                | ShardAsk::Past(PastAsk::Erasable),
            ) => Scope::Read,
            _ => Scope::Admin,
        },
    }
}

fn require(allowed: bool, why_not: impl FnOnce() -> String) -> Result<(), String> {
    if allowed { Ok(()) } else { Err(why_not()) }
}

#[cfg(test)]
mod tests {
    use twinrun_net::{Grant, Identity, TokenDigest};
    use twinrun_proto::encoded_request::EncodedRequest;
    use twinrun_proto::view::{Node, Shape};
    use twinrun_proto::{BuildId, Entity, Incarnation, NodeId, Seal, ShardId};

    use super::*;

    fn client(scope: Scope) -> Peer {
        Peer::Client(Grant::of_scope(scope, TokenDigest::of("abc")).rights)
    }

    #[test]
    fn a_client_cannot_name_another_token_than_its_own() {
        let mut request = EncodedRequest::of_call("a/b".parse().unwrap(), "k", "pay", b"1");
        request.set_token(twinrun_proto::TokenId::decoded("admin:000000"));
        let mut ask = Ask::Invoke(request);
        attribute(&client(Scope::Invoke), &mut ask);
        assert!(matches!(ask, Ask::Invoke(it) if it.token().unwrap().as_str() == "invoke:ba7816"));
    }

    #[test]
    fn each_caller_gets_exactly_its_rights() {
        let node = |role, name: &str| {
            let (cluster, serial) = Default::default();
            Peer::Node(Identity { cluster, role, name: name.into(), serial, expires: 0 })
        };
        let callers = [
            ('m', client(Scope::Metrics)),
            ('f', client(Scope::Feed)),
            ('r', client(Scope::Read)),
            ('i', client(Scope::Invoke)),
            ('d', client(Scope::Delete)),
            ('a', client(Scope::Admin)),
            ('w', node(Role::Worker, "w")),
            ('k', node(Role::Keeper, "k")),
        ];
        let admin = Ask::admin;
        let join = |role, name: &str| {
            let node = Node::named(name, role);
            admin(AdminAsk::Directory(Change::Join(node)))
        };
        let claims_of = |name| {
            admin(AdminAsk::Shard(ShardId(0), ShardAsk::Claims(NodeId::of(name), Incarnation(1))))
        };
        let entity: Entity = "account/alice".parse().unwrap();
        let deposit = EncodedRequest::of_call(entity.clone(), "k", "deposit", b"{}");
        let deletion =
            EncodedRequest::of_call(entity.clone(), "k", twinrun_proto::deletion::HANDLER, b"null");
        let pause = Change::SetService("bank".into(), Default::default());
        let (shard, source, voters) = (ShardId(0), Default::default(), Vec::new());
        let recovery =
            twinrun_proto::admin::RecoveryOrder { shard, source, voters, lacks_majority: true };
        for (ask, expected) in [
            (Ask::Subscribe, "fridawk"),
            (Ask::Read { entity, nonce: Seal::default() }, "fridak"),
            (admin(AdminAsk::Lane(LaneAsk::Status)), "fridak"),
            (Ask::Invoke(deposit), "iak"),
            (Ask::Invoke(deletion), "dak"),
            (Ask::Distrust(ShardId(0)), "ak"),
            (Ask::Doubt(ShardId(0)), "fridak"),
            (admin(AdminAsk::Lane(LaneAsk::Recover(recovery))), "ak"),
            (admin(AdminAsk::Node(NodeId(1), NodeAsk::ClearFaults)), "ak"),
            (admin(AdminAsk::Directory(pause)), "ak"),
            (admin(AdminAsk::Shard(ShardId(0), ShardAsk::Sample { after: "".into() })), "ak"),
            (admin(AdminAsk::Shard(ShardId(0), ShardAsk::KeepAudit(Vec::new()))), "k"),
            (claims_of("w"), "awk"),
            (claims_of("other"), "ak"),
            (admin(AdminAsk::Directory(Change::Nothing)), "fridak"),
            (join(Role::Worker, "w"), "w"),
            (join(Role::Keeper, "k"), "k"),
            (join(Role::Keeper, "w"), ""),
            (join(Role::Worker, "other"), ""),
        ] {
            let allowed = callers.iter().filter(|(_, caller)| check(caller, &ask).is_ok());
            assert_eq!(allowed.map(|(letter, _)| letter).collect::<String>(), expected, "{ask:?}");
        }
    }

    #[test]
    fn only_a_worker_whose_program_may_take_over_samples_and_only_while_restarts_deploy() {
        let (cluster, serial) = Default::default();
        let (role, name) = (Role::Worker, "w".into());
        let worker = Peer::Node(Identity { cluster, role, name, serial, expires: 0 });
        let sample = Ask::admin(AdminAsk::Shard(ShardId(0), ShardAsk::Sample { after: "".into() }));
        let may_sample = |build: Option<u64>, others_build, pinned| {
            let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
            let mut view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
            (view.builds.active, view.builds.pinned) = (Some(BuildId(1)), pinned);
            let listed =
                build.map(|it| Node { build: Some(BuildId(it)), ..Node::named("w", role) });
            let other = Node { build: Some(BuildId(others_build)), ..Node::named("other", role) };
            view.nodes.extend(listed.into_iter().chain([other]).map(|node| (node.id(), node)));
            is_check_before_joining(&worker, &sample, &view)
        };
        assert!(may_sample(Some(1), 1, false) && may_sample(Some(2), 1, false));
        // A new name takes over only from a build that has no worker left.
        assert!(!may_sample(None, 1, false) && may_sample(None, 2, false));
        for build in [Some(1), Some(2), None] {
            assert!(!may_sample(build, 1, true) && !may_sample(build, 2, true));
        }
    }

    #[test]
    fn an_invoke_token_cannot_depose_a_leader() {
        let allowed = check(&client(Scope::Invoke), &Ask::Distrust(ShardId(0)));
        assert!(allowed.is_err(), "a complaint with no evidence is heard");
    }
}
