//! Shares a link between its channels while more waits than one write takes.
//!
//! This is self-clocked fair queueing (Golestani, 1994). Each frame is tagged with the time at which it
//! would have left if all channels were sent at once, and the lowest tag goes first. So a channel keeps
//! its order, and a small message waits for about one fragment, however much the other channels have queued.

use std::collections::{BTreeMap, HashMap};

use crate::{fragments, frame};

/// It passes all that waits, and nothing that is sent later passes it.
const URGENT_CHANNEL: u16 = 0;
/// The channels with this bit give way to the others.
pub const BULK_CHANNELS: u16 = 1 << 15;
/// Any other channel gets this many times their share.
const BULK_COST: u64 = 16;

#[derive(Default)]
pub(crate) struct Backlog {
    /// By tag, and then in the order of their arrival.
    frames: BTreeMap<(u64, u64), Vec<u8>>,
    arrived: u64,
    bytes: usize,
    /// The tag of the last frame that has left.
    clock: u64,
    last_tags: HashMap<u16, u64>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Beyond `most_bytes`, the frames of each channel that has any waiting are lost, and at twice that all are.
    pub fn add(&mut self, frames: &[u8], most_bytes: usize) {
        for (channel, frame) in frame::split(frames) {
            let cost = match channel {
                URGENT_CHANNEL => 0,
                BULK_CHANNELS.. => BULK_COST,
                _ => 1,
            };
            let tag = self.last_tags.entry(channel).or_default();
            if self.bytes > most_bytes && (*tag > self.clock || self.bytes > 2 * most_bytes) {
                continue;
            }
            for part in fragments::cut(channel, frame) {
                *tag = self.clock.max(*tag) + cost * part.len() as u64;
                (self.arrived, self.bytes) = (self.arrived + 1, self.bytes + part.len());
                self.frames.insert((*tag, self.arrived), part);
            }
        }
    }

    /// Appends whole frames until `to` has this many bytes.
    pub fn take(&mut self, bytes: usize, to: &mut Vec<u8>) {
        while to.len() < bytes
            && let Some(((tag, _), frame)) = self.frames.pop_first()
        {
            (self.clock, self.bytes) = (tag, self.bytes - frame.len());
            to.extend_from_slice(&frame);
        }
        if self.is_empty() {
            self.last_tags.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each frame is its channel, its name and its size.
    fn add(backlog: &mut Backlog, frames: &[(u16, char, usize)]) {
        let mut bytes = Vec::new();
        for &(channel, name, size) in frames {
            let body = [&channel.to_le_bytes()[..], &vec![name as u8; size]].concat();
            frame::append_with(|to| to.extend(body), usize::MAX, &mut bytes).unwrap();
        }
        backlog.add(&bytes, 10_000);
    }

    fn take(backlog: &mut Backlog, bytes: usize) -> String {
        let mut frames = Vec::new();
        backlog.take(bytes, &mut frames);
        frame::split(&frames).map(|(_, frame)| char::from(frame[frame.len() - 1])).collect()
    }

    #[test]
    fn small_messages_pass_other_channels_backlogs_and_each_channel_keeps_its_order() {
        let (mut backlog, bulk) = (Backlog::default(), BULK_CHANNELS | 1);
        add(&mut backlog, &[(bulk, 'x', 500), (bulk, 'y', 1), (1, 'a', 1000), (1, 'b', 1000)]);
        assert_eq!(take(&mut backlog, 1), "a");
        add(&mut backlog, &[(1, 'c', 1), (2, 'v', 10), (URGENT_CHANNEL, '!', 2000)]);
        assert_eq!(take(&mut backlog, usize::MAX), "!vbcxy");
    }

    #[test]
    fn bulk_is_not_starved() {
        let mut backlog = Backlog::default();
        add(&mut backlog, &[(BULK_CHANNELS, 'x', 100)]);
        add(&mut backlog, &[(1, 'a', 100); 50]);
        assert_eq!(take(&mut backlog, usize::MAX).find('x'), Some(15));
    }

    #[test]
    fn a_full_backlog_still_takes_a_message_of_an_idle_channel() {
        let mut backlog = Backlog::default();
        add(&mut backlog, &[(1, 'a', 10_000), (1, 'b', 1), (2, 'v', 500)]);
        assert_eq!(take(&mut backlog, usize::MAX), "va");
    }
}
