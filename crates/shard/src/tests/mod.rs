//! Whole entries, applied to a replica in memory. Effects, history and the directory have their own.

mod dated_keys;
mod distant_timers;
mod erasures;
mod items;
mod lookups;
mod queries;
mod reach;
mod released_logs;
mod restores;
mod selections;
mod sends;
mod storing;
mod timers;
