//! `twinrun effects`

use std::path::PathBuf;

use futures_util::stream::{self, StreamExt};
use serde::Serialize;
use twinrun_client::admin::{Admin, Decision, EffectReport, Listing, PAGE_ITEMS, word};
use twinrun_client::{Client, Error};
use twinrun_http::{Code, Problem};
use twinrun_proto::admin::EffectState;
use twinrun_proto::effect::EffectKey;

use super::output::{Output, fields, or_blank, table};
use super::settlements::{self, Row};
use super::word_as;

const SETTLING_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List effects. This is the default
    List {
        /// pending, unknown, orphaned, conflict or settled [default: unknown,orphaned,conflict]
        #[arg(long, value_delimiter = ',', value_parser = word_as::<EffectState>)]
        state: Vec<EffectState>,
    },
    /// Show one effect, and who settled it
    Show { key: EffectKey },
    /// Never send this pending effect, and list it as unknown. Pause its service first
    Withhold { key: EffectKey },
    /// Say whether an unknown or orphaned effect was performed
    Settle {
        key: EffectKey,
        /// What the outside service's own records show
        #[arg(long, action = clap::ArgAction::Set, required = true, value_name = "true|false")]
        #[arg(hide_possible_values = true)]
        performed: bool,
        #[command(flatten)]
        signature: Signature,
    },
    /// Settle the effects in a CSV or JSON Lines file with the fields key, performed and note
    SettleFile {
        file: PathBuf,
        #[command(flatten)]
        signature: Signature,
    },
}

#[derive(clap::Args)]
struct Signature {
    /// Who decided. It is kept with each effect
    #[arg(long, env = "USER", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    by: String,
    /// The evidence, for each effect that has no note of its own
    #[arg(long, default_value = "", hide_default_value = true)]
    note: String,
    /// Close a settled effect whose entity you correct by hand: take a conflict off the list, or
    /// free an orphan's entity and call off its repair. No handler runs
    #[arg(long)]
    close: bool,
    /// Check that each effect can be settled, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// What became of one row.
#[derive(Serialize)]
struct Receipt {
    key: String,
    performed: bool,
    note: String,
    /// `settled`, `would_settle`, `already_settled`, `refused` or `unavailable`.
    result: &'static str,
    detail: String,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    match args.action.unwrap_or(Action::List { state: Vec::new() }) {
        Action::List { state } => list(&admin, state, output).await,
        Action::Show { key } => {
            let effect = admin.effect(key).await?;
            output.show(&effect, || describe(&effect))
        }
        Action::Withhold { key } => {
            admin.withhold(key).await?;
            let effect = admin.effect(key).await?;
            output.show(&effect, || describe(&effect))
        }
        Action::Settle { key, performed, signature } => {
            let row = Row { key, performed, note: String::new() };
            let receipt = Receipt::new(&row, Ok(settle(&admin, &row, &signature).await?));
            let separator = if receipt.detail.is_empty() { "" } else { "; " };
            let result = receipt.result.replace('_', " ");
            output.show(&receipt, || format!("{result}{separator}{}", receipt.detail))
        }
        Action::SettleFile { file, signature } => {
            let rows = settlements::read(&file)
                .map_err(|why| Problem::bad_request(format!("{}: {why:#}", file.display())))?;
            settle_all(&admin, &rows, &signature, output).await
        }
    }
}

async fn list(admin: &Admin, mut states: Vec<EffectState>, output: Output) -> anyhow::Result<()> {
    if states.is_empty() {
        states = vec![EffectState::Unknown, EffectState::Orphaned, EffectState::Conflict];
    }
    let mut all = Listing { items: Vec::new(), next: None };
    for state in states {
        all.items.extend(Listing::gather(|from| admin.effects(state, from, PAGE_ITEMS)).await?);
    }
    let row = |effect: &EffectReport| {
        let EffectReport { key, entity, service, issued, detail, .. } = effect.clone();
        let (state, id) = (word(&effect.state), or_blank(&effect.idempotency_key));
        [key, state, entity.to_string(), id, service.into(), issued, detail]
    };
    let headings = ["KEY", "STATE", "ENTITY", "INVOCATION", "SERVICE", "ISSUED", "DETAIL"];
    output.show(&all.to_json("effects"), || table(headings, all.items.iter().map(row), "none"))
}

fn describe(effect: &EffectReport) -> String {
    let settlement = effect.settlement.as_ref();
    let first = effect.first_settlement.as_ref().map(|it| {
        let way = if it.performed { "performed" } else { "not performed" };
        format!("as {way} by {} at {}: {}", it.by, it.at, it.note)
    });
    fields([
        ("state", word(&effect.state)),
        ("detail", effect.detail.clone()),
        ("entity", effect.entity.to_string()),
        ("invocation", or_blank(&effect.idempotency_key)),
        ("service", effect.service.to_string()),
        ("issued", effect.issued.clone()),
        ("claimed by", or_blank(&effect.claimed_by)),
        ("memo", effect.memo.to_string()),
        ("performed", or_blank(&settlement.map(|it| it.performed))),
        ("settled by", or_blank(&settlement.map(|it| format!("{} at {}", it.by, it.at)))),
        ("note", or_blank(&settlement.map(|it| &it.note))),
        ("first settled", or_blank(&first)),
    ])
}

async fn settle_all(
    admin: &Admin,
    rows: &[Row],
    signature: &Signature,
    output: Output,
) -> anyhow::Result<()> {
    let settle = async |row| Receipt::new(row, settle(admin, row, signature).await);
    let receipts: Vec<_> =
        stream::iter(rows).map(settle).buffered(SETTLING_AT_ONCE).collect().await;
    let record = serde_json::json!({"by": signature.by, "effects": receipts});
    output.show(&record, || {
        let row = |it: &Receipt| {
            [
                it.key.clone(),
                it.performed.to_string(),
                it.result.replace('_', " "),
                it.detail.clone(),
            ]
        };
        table(["KEY", "PERFORMED", "RESULT", "DETAIL"], receipts.iter().map(row), "no rows")
    })?;
    let count = |result| receipts.iter().filter(|receipt| receipt.result == result).count();
    match (count("refused"), count("unavailable")) {
        (0, 0) => Ok(()),
        (0, open) => {
            let why = format!("{open} of {} rows got no answer: run this again", rows.len());
            Err(Problem::new(Code::Unavailable, why).into())
        }
        (refused, _) => anyhow::bail!("{refused} of {} rows were refused", rows.len()),
    }
}

/// Gives a receipt's result and detail. An effect that is already settled the same way is no error,
/// so that a file can be run again.
async fn settle(
    admin: &Admin,
    row: &Row,
    signature: &Signature,
) -> Result<(&'static str, String), Error> {
    let Signature { ref by, ref note, close, dry_run } = *signature;
    let note = if row.note.is_empty() { note } else { &row.note }.clone();
    let decision = Decision { performed: row.performed, note, by: by.clone(), close, dry_run };
    let earlier = admin.effect(row.key).await?;
    admin.settle(row.key, decision).await?;
    // It is settled whether or not this is answered.
    let now = admin.effect(row.key).await.ok();
    let is_closed =
        close && now.as_ref().is_none_or(|it| dry_run || it.settlement != earlier.settlement);
    let result = match earlier.settlement {
        Some(_) if !is_closed => "already_settled",
        _ if dry_run => "would_settle",
        _ => "settled",
    };
    let conflict = now.filter(|it| it.state == EffectState::Conflict && !is_closed);
    Ok((
        result,
        conflict
            .map_or_else(String::new, |it| format!("it is listed as a conflict: {}", it.detail)),
    ))
}

impl Receipt {
    fn new(row: &Row, result: Result<(&'static str, String), Error>) -> Self {
        let (result, detail) = match result {
            Ok(done) => done,
            Err(error @ (Error::Unavailable(_) | Error::Overloaded)) => {
                ("unavailable", error.to_string())
            }
            Err(error) => ("refused", error.to_string()),
        };
        Self {
            key: row.key.to_string(),
            performed: row.performed,
            note: row.note.clone(),
            result,
            detail,
        }
    }
}
