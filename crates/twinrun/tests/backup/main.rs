//! `twinrun backup`, `restore` and `export`, on real clusters.

mod archive;
mod audit;
mod callees_effects;
mod calls;
mod clocks;
mod cold_history;
mod crossing;
mod cuts;
mod deletion;
mod effects;
mod fencing;
mod fixture;
mod forgotten;
mod histories;
mod keys;
mod late_senders;
mod later_deletions;
mod lost_commits;
mod lost_site;
mod outcomes_effects;
mod refusals;
mod reruns;
mod scrub;
mod site;
mod splits;
mod strained;
mod successors;
mod timers;
#[path = "../api/turns.rs"]
mod turns;
mod warehouse;
mod whole_history;
