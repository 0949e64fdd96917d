//! `twinrun divergences`

use std::path::PathBuf;

use twinrun_client::Client;
use twinrun_client::admin::{Diff, DivergenceReport};
use twinrun_net::files;
use twinrun_proto::divergence::DivergenceId;

use super::output::{Output, fields, or_blank, remark, remark_on_silence, side_by_side, table};

#[derive(clap::Args)]
pub struct Args {
    /// Show this one side by side
    id: Option<DivergenceId>,
    /// Also write it to a file for `twinrun replay`. The file holds the entity's state
    #[arg(long, requires = "id", value_name = "FILE")]
    save: Option<PathBuf>,
    /// List only the newest so many
    #[arg(long, default_value = "50", conflicts_with = "id")]
    limit: usize,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let Some(id) = args.id else {
        let list = client.admin().divergences(args.limit).await?;
        remark_on_silence(&list.unreachable);
        let headings = ["ID", "AT", "ENTITY", "HANDLER", "CAUSE", "DIFFERS IN"];
        return output.show(&list, || table(headings, list.divergences.iter().map(row), "none"));
    };
    let (report, whole) = client.admin().divergence(id).await?;
    if let Some(path) = args.save {
        anyhow::ensure!(whole.replay.is_some(), "no tape was kept with divergence {id}");
        files::replace(&path, whole.save(client.view().salt()))?;
        remark(&format!("saved: run it again with `twinrun replay {}`", path.display()));
    }
    output.show(&report, || describe(&report))
}

fn row(report: &DivergenceReport) -> [String; 6] {
    let DivergenceReport { id, at, entity, handler, cause, call, field, .. } = report.clone();
    let place = call.or(field).map(|diff| diff.place);
    [id, at, entity.to_string(), handler.into(), cause.into(), or_blank(&place)]
}

fn describe(report: &DivergenceReport) -> String {
    let facts = fields([
        ("at", report.at.clone()),
        ("entity", report.entity.to_string()),
        ("handler", report.handler.to_string()),
        ("invocation", or_blank(&report.idempotency_key)),
        ("build", report.build.clone()),
        ("crew", report.crew.join(", ")),
        ("similar", or_blank(&(report.similar > 0).then_some(report.similar))),
    ]);
    let diff = |who: &str, Diff { place, values }: &Diff| {
        let sides = values.iter().map(|side| (side.worker.as_str(), side.value.as_str()));
        format!("The {who} first differ in {}:\n{}", place.escape_debug(), side_by_side(sides))
    };
    let parts = [
        Some(facts),
        report.call.as_ref().map(|call| diff("replays", call)),
        report.field.as_ref().map(|field| diff("copies", field)),
        Some(fields([("cause", report.finding.clone()), ("what to do", report.advice.into())])),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join("\n\n")
}
