//! A run that is spread over several machines. Each sends its part of the load and saves a file,
//! and the files are merged and audited together.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use twinrun_client::proto::{Seal, codec};

use crate::audit::{Banks, Extract};
use crate::workload::{Account, Workload};
use crate::{Bench, Measured, Opening, Options, Site};

/// Changes with the layout of [`Saved`].
const MAGIC: &[u8] = b"twinrun bench part 1\n";

/// Part `index` of `count`, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    index: u16,
    count: u16,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn index(self) -> u32 {
        self.index.into()
    }

    pub fn count(self) -> u32 {
        self.count.into()
    }

    /// The accounts that this part funds.
    pub fn slice(self, accounts: u32) -> Range<Account> {
        let edge = |index| (u64::from(accounts) * u64::from(index) / u64::from(self.count)) as u32;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or("expected INDEX/COUNT with INDEX below COUNT, such as 0/4")
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    part: Part,
    workload: Workload,
    http: bool,
    batches: bool,
    measured: Measured,
    bank_logs: Vec<(String, usize)>,
    books: Extract,
}

pub fn save(bench: &Bench, measured: &Measured, path: &Path) -> anyhow::Result<()> {
    let body = codec::encode(&Saved {
        part: bench.options.part,
        workload: bench.options.workload.clone(),
        http: bench.options.http,
        batches: bench.options.batches,
        measured: measured.clone(),
        bank_logs: bench.banks.logs.clone(),
        books: bench.books.extract(),
    });
    std::fs::write(path, [MAGIC, &Seal::of_bytes(&body).0.to_le_bytes(), &body].concat())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn load(path: &Path) -> anyhow::Result<Saved> {
    let bytes = std::fs::read(path)?;
    let rest = bytes.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk());
    let (seal, body) = rest.context("it is not a part file of this version")?;
    ensure!(Seal::of_bytes(body).0 == u64::from_le_bytes(*seal), "it is damaged or cut short");
    Ok(codec::decode(body)?)
}

/// Gives the bench and the figures as if one generator had done it all. It is ready to audit.
pub async fn merge(site: Site, paths: &[PathBuf]) -> anyhow::Result<(Bench, Measured)> {
    let read =
        |path: &PathBuf| load(path).with_context(|| format!("cannot use {}", path.display()));
    let mut parts = paths.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
    parts.sort_by_key(|saved| saved.part.index);
    check_whole(&parts)?;
    let (workload, http, batches) = (parts[0].workload.clone(), parts[0].http, parts[0].batches);
    let (mut measured, mut logs) = (parts[0].measured.clone(), parts[0].bank_logs.clone());
    let options = Options { opening: Opening::Assume, http, batches, ..Options::new(workload) };
    let mut bench =
        Bench::open(site.with_banks(logs.iter().map(|(url, _)| url.clone())), options).await?;
    for saved in parts {
        if saved.part.index > 0 {
            measured.tally.merge(&saved.measured.tally);
            measured.usage.merge(&saved.measured.usage);
        }
        for ((_, from), (_, theirs)) in logs.iter_mut().zip(saved.bank_logs) {
            *from = theirs.min(*from);
        }
        bench.books.absorb(saved.books);
    }
    bench.banks = Banks::new(&bench.site.access().ca, logs);
    Ok((bench, measured))
}

fn check_whole(parts: &[Saved]) -> anyhow::Result<()> {
    let first = parts.first().context("no part file was given")?;
    let indexes: Vec<_> = parts.iter().map(|saved| saved.part.index).collect();
    let count = first.part.count;
    ensure!(
        indexes.iter().copied().eq(0..count),
        "the run has {count} parts, and these files hold parts {indexes:?}"
    );
    let run = |saved: &Saved| {
        let banks: Vec<_> = saved.bank_logs.iter().map(|(url, _)| url.clone()).collect();
        (
            saved.part.count,
            saved.workload.clone(),
            saved.measured.schedule.clone(),
            saved.http,
            saved.batches,
            banks,
        )
    };
    ensure!(
        parts.iter().all(|saved| run(saved) == run(first)),
        "the parts were run with different options"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_fund_each_account_once() {
        let slices =
            (0..7).flat_map(|index| format!("{index}/7").parse::<Part>().unwrap().slice(100));
        assert!(slices.eq(0..100));
        assert!("7/7".parse::<Part>().is_err());
    }
}
