//! Sorts archived commits by entity.
//!
//! A span of level 0 has a few seconds of a busy shard, so each commit of an ordinary entity is in
//! another one. A merged span has all of an entity's commits side by side.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use anyhow::{Context, ensure};
use tokio::runtime::Handle;
use twinrun_proto::commits::Span;
use twinrun_proto::retention::Retention;
use twinrun_proto::{Seal, ShardId, TimelineId, codec};
use twinrun_shard::history::cold::{Block, Index, StoredCommit};

use super::objects::Objects;
use crate::patience::patiently;
use crate::timeline::Timeline;

const PARTS: usize = 16;
/// Such a span has up to 128 GiB of commits, and an index of about 4 MB.
const HIGHEST_LEVEL: u8 = 4;
const BLOCK_BYTES: usize = if cfg!(test) { 512 } else { 1 << 20 };

/// The groups among one origin's consecutive spans that should each become one.
pub fn due_groups(spans: &[Span], retention: Retention, timeline: TimelineId) -> Vec<&[Span]> {
    // Another timeline may delete its blocks at any time.
    let can_merge = |span: &Span| match span.level {
        0 => span.archived_by.is_some(),
        level => level < HIGHEST_LEVEL && span.archived_by == Some(timeline),
    };
    let mut groups = Vec::new();
    for mut alike in spans.chunk_by(|a, b| a.level == b.level && can_merge(a) && can_merge(b)) {
        while let Some(first) = alike.first() {
            let is_near =
                |it: &&Span| (it.newest - first.oldest) <= retention.longest_merged_span();
            let near = alike.iter().take(PARTS).take_while(is_near).count().max(1);
            let group;
            (group, alike) = alike.split_at(near);
            // A group that is not full waits for more, unless the next span is too late to join it.
            if near == PARTS || near > 1 && !alike.is_empty() {
                groups.push(group);
            }
        }
    }
    groups
}

/// Writes the objects of the span that takes the place of `parts`. It blocks.
pub fn merge(
    runtime: &Handle,
    timeline: &Timeline,
    shard: ShardId,
    parts: &[Span],
) -> anyhow::Result<Span> {
    let span = |seal| Span::merged(parts, seal, timeline.id).context("there is nothing to merge");
    let (mut inputs, mut leaves) = (BinaryHeap::new(), Vec::new());
    for part in parts {
        let objects = Objects::of(&timeline.location, *part)?;
        let index = (part.level > 0).then(|| runtime.block_on(objects.index())).transpose()?;
        leaves.extend(index.as_ref().map_or(&[*part][..], |index| &index.leaves));
        let mut input =
            Input { objects, index, loaded: 0, commits: Vec::new(), sum: Seal::default() };
        if runtime.block_on(input.load())? {
            inputs.push(input);
        }
    }

    let unsealed = Objects::of(&timeline.location, span(Seal::default())?)?;
    let mut index = Index { id: Seal::of(&(shard, parts)), leaves, blocks: Vec::new() };
    let (mut block, mut read, mut written) = (Vec::new(), Seal::default(), Seal::default());
    while !inputs.is_empty() {
        let mut input = inputs.peek_mut().expect("there is one");
        block.extend_from_slice(input.commits.pop().expect("an empty input is removed").bytes());
        if input.commits.is_empty() && !runtime.block_on(input.load())? {
            read = read + PeekMut::pop(input).sum;
        } else {
            drop(input);
        }
        if block.len() >= BLOCK_BYTES || inputs.is_empty() {
            let block = bytes::Bytes::from(std::mem::take(&mut block));
            let (seal, commits) = (Seal::of_bytes(&block), StoredCommit::all_in(&block)?);
            let (entity, version) = commits[0].key();
            written = written + sum_of(&commits);
            let write = async || unsealed.write_block(&index, block.clone()).await;
            runtime.block_on(patiently(|| true, write))?;
            index.blocks.push(Block { first: (entity.into(), version), seal });
        }
    }
    // Only this machine makes the copy, so no other would notice a bit that flipped in its memory.
    ensure!(read == written, "history was damaged as it was sorted");

    let index = codec::encode(&index);
    let merged = span(Seal::of_bytes(&index))?;
    let objects = Objects::of(&timeline.location, merged)?;
    runtime.block_on(patiently(|| true, async || objects.write_index(index.clone()).await))?;
    Ok(merged)
}

fn sum_of(commits: &[StoredCommit]) -> Seal {
    commits.iter().fold(Seal::default(), |sum, commit| sum + Seal::of_bytes(commit.bytes()))
}

/// One part's commits. The input with the first commit is the greatest.
struct Input {
    objects: Objects,
    /// `None` at level 0, whose pages count as one block.
    index: Option<Index>,
    loaded: usize,
    /// The rest of the last block that was loaded, in reverse.
    commits: Vec<StoredCommit>,
    sum: Seal,
}

impl Input {
    /// Returns whether there was another block.
    async fn load(&mut self) -> anyhow::Result<bool> {
        self.commits = match &self.index {
            None if self.loaded == 0 => self.objects.sorted_pages().await?,
            Some(index) if self.loaded < index.blocks.len() => {
                self.objects.block(index, self.loaded).await?.context("a block is missing")?
            }
            _ => Vec::new(),
        };
        self.commits.reverse();
        (self.loaded, self.sum) = (self.loaded + 1, self.sum + sum_of(&self.commits));
        Ok(!self.commits.is_empty())
    }
}

impl Ord for Input {
    fn cmp(&self, other: &Self) -> Ordering {
        other.commits.last().map(StoredCommit::key).cmp(&self.commits.last().map(StoredCommit::key))
    }
}

impl PartialOrd for Input {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Input {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Input {}
