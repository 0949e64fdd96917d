//! `twinrun backup`, `restore` and `export`, on real clusters.

mod archive;
mod audit;
mod callees_effects;
mod calls;
mod clocks;
mod cold_history;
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
mod refusals;
mod scrub;
mod site;
mod splits;
mod strained;
mod successors;
mod warehouse;
mod whole_history;
