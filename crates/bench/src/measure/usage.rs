//! CPU, memory and disk of the processes on this machine, by role.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// By role.
pub type Sample = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Over the measured seconds.
    pub cpu_ms: Sample,
    /// Resident bytes at the end of each second.
    pub memory: Vec<Sample>,
    /// What the keepers' files take up at the end.
    pub disk_bytes: u64,
}

impl Usage {
    /// For processes that were measured by another generator.
    pub fn merge(&mut self, other: &Self) {
        let add = |mine: &mut Sample, theirs: &Sample| {
            theirs.iter().for_each(|(role, n)| *mine.entry(role.clone()).or_default() += n);
        };
        add(&mut self.cpu_ms, &other.cpu_ms);
        self.memory.iter_mut().zip(&other.memory).for_each(|(mine, theirs)| add(mine, theirs));
        self.disk_bytes += other.disk_bytes;
    }

    pub fn peak_memory(&self) -> Sample {
        let mut peaks = Sample::new();
        for (role, bytes) in self.memory.iter().flatten() {
            let peak = peaks.entry(role.clone()).or_default();
            *peak = (*peak).max(*bytes);
        }
        peaks
    }
}

pub struct Meter {
    processes: Vec<(String, Process)>,
    data_dirs: Vec<PathBuf>,
}

impl Meter {
    /// Starts with this process alone.
    pub fn new() -> anyhow::Result<Self> {
        let processes = vec![("generator".into(), Process::myself()?)];
        Ok(Self { processes, data_dirs: Vec::new() })
    }

    /// A process that is dead, or on another machine, is left out: its ID here has another command.
    pub fn include(
        &mut self,
        role: &str,
        pid: u32,
        argv: Option<&[String]>,
        data_dir: Option<PathBuf>,
    ) {
        if let Ok(process) = Process::new(pid as i32)
            && argv.is_none_or(|argv| process.cmdline().is_ok_and(|running| running == argv))
        {
            self.processes.push((role.into(), process));
            self.data_dirs.extend(data_dir);
        }
    }

    pub async fn measure(&self, start: Instant, seconds: usize) -> Usage {
        let mut usage = Usage::default();
        let mut ticks_before = vec![None; self.processes.len()];
        for second in 0..=seconds {
            tokio::time::sleep_until((start + Duration::from_secs(second as u64)).into()).await;
            let mut memory = Sample::new();
            for ((role, process), before) in self.processes.iter().zip(&mut ticks_before) {
                // A process that a scenario killed keeps what it had used.
                let Ok(stat) = process.stat() else { continue };
                let ticks = stat.utime + stat.stime;
                let used = ticks - before.replace(ticks).unwrap_or(ticks);
                *usage.cpu_ms.entry(role.clone()).or_default() +=
                    used * 1000 / procfs::ticks_per_second();
                *memory.entry(role.clone()).or_default() += stat.rss * procfs::page_size();
            }
            usage.memory.extend((second > 0).then_some(memory));
        }
        usage.disk_bytes = disk_bytes(&self.data_dirs);
        usage
    }
}

pub fn disk_bytes<'a>(folders: impl IntoIterator<Item = &'a PathBuf>) -> u64 {
    // Files come and go during the walk.
    let files = folders.into_iter().flat_map(walkdir::WalkDir::new);
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks())).sum::<u64>() * 512
}
