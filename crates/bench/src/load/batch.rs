//! Writes the lines of a batch, and checks and reads those of its answer, as the clients do.

use anyhow::{Context, ensure};
use twinrun_client::proto::digest::Sha256Field;

use crate::workload::{Accounts, Key, Kind, Operation};

pub const PATH: &str = "/v1/batch";
/// What ends each line of an answer: `,"digest":"sha-256=:…:"}`.
const DIGEST_BYTES: usize = 67;

pub struct Batch {
    pub body: Vec<u8>,
    /// Those that bind the answers to this batch.
    pub headers: String,
    /// Begins with the request's digest and a newline, as all that an answer's digest covers does.
    covered: String,
}

impl Batch {
    pub fn of<'a>(operations: impl Iterator<Item = &'a Operation>, accounts: &Accounts) -> Self {
        let mut body = Vec::with_capacity(192 * operations.size_hint().0);
        operations.for_each(|operation| write_line(operation, accounts, &mut body));
        let (content, nonce) = (Sha256Field::of(&body).text(), rand::random::<u64>());
        let request = format!("POST\n{PATH}\n\n{}\n{nonce}", content.as_str());
        let request = Sha256Field::of(request.as_bytes()).text();
        let request = request.as_str();
        let headers = format!("twinrun-nonce: {nonce}\r\ntwinrun-request-digest: {request}\r\n");
        Self { body, headers, covered: format!("{request}\n") }
    }

    /// The index of the operation that a line answers, its status and its body.
    pub fn read<'a>(&mut self, line: &'a str) -> anyhow::Result<(usize, u16, &'a str)> {
        let parts = line.split_at_checked(line.len().saturating_sub(DIGEST_BYTES));
        let (text, digest) = parts.context("an answer has no digest")?;
        let start = self.covered.len();
        self.covered += text;
        let expected = Sha256Field::of(self.covered.as_bytes()).text();
        self.covered.truncate(start);
        ensure!(digest.split('"').nth(3) == Some(expected.as_str()), "an answer fails its digest");
        let fields = || {
            let (number, rest) = text.strip_prefix(r#"{"line":"#)?.split_once(',')?;
            let (status, rest) = rest.strip_prefix(r#""status":"#)?.split_once(',')?;
            let index = number.parse::<usize>().ok()?.checked_sub(1)?;
            Some((index, status.parse().ok()?, rest.strip_prefix(r#""answer":"#)?))
        };
        fields().context("an answer is unreadable")
    }
}

/// Names and keys of the workload need no escaping.
fn write_line(operation: &Operation, accounts: &Accounts, out: &mut Vec<u8>) {
    let name = accounts.name(operation.account);
    let mut put = |parts: &[&str]| parts.iter().for_each(|it| out.extend(it.as_bytes()));
    if operation.kind == Kind::Read {
        return put(&[r#"{"method":"GET","path":"/v1/entities/account/"#, &name, "\"}\n"]);
    }
    let mut key = Key::BUFFER;
    let key = operation.key.text(&mut key);
    put(&[r#"{"method":"POST","path":"/v1/entities/account/"#, &name, "/", operation.kind.name()]);
    put(&[r#"","key":""#, key, r#"","body":"#]);
    out.extend_from_slice(&operation.body(accounts));
    out.extend(b"}\n");
}
