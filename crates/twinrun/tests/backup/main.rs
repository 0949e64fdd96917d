//! `twinrun backup`, `restore` and `export`, on real clusters.

mod calls;
mod cuts;
mod effects;
mod fixture;
mod histories;
mod keys;
mod lost_commits;
mod refusals;
mod site;
mod splits;
mod warehouse;
