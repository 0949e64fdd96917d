//! `twinrun invoke`

mod cells;
mod ending;
mod file;
mod rows;
mod spreadsheet;

use std::io::Read;
use std::path::{Path, PathBuf};

use twinrun_client::{Client, Entity, Error, Invocation};
use twinrun_proto::limits::BODY_BYTES;

pub use self::ending::{effect_warnings, show};
use self::rows::Reader;
use super::output::{Output, remark};
use super::sheet;

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice. With --file it may be just a type, whose keys are in the `entity` column
    #[arg(required_unless_present = "file")]
    entity: Option<String>,
    #[arg(required_unless_present = "file")]
    handler: Option<String>,
    /// The handler's input as JSON, or - to read it from standard input
    #[arg(default_value = "null", allow_negative_numbers = true)]
    body: String,
    /// The idempotency key. Without it, a new dated one is made and printed on standard error
    #[arg(long, short)]
    key: Option<String>,
    /// Run each row of this CSV or JSON Lines file, or - for standard input. A row has its `key`, any
    /// `entity` and `handler` that the command lacks, and the input's fields
    #[arg(long, short, conflicts_with_all = ["body", "key"])]
    file: Option<PathBuf>,
    /// A column of the file that is no part of the input. Repeatable
    #[arg(long, value_name = "COLUMN", requires = "file")]
    ignore: Vec<String>,
    /// Start each row of the file only once the one before it has ended
    #[arg(long, requires = "file")]
    in_order: bool,
}

impl Args {
    /// `None` if the command may be about several.
    pub fn only_entity(&self) -> Option<Entity> {
        self.entity.as_ref().filter(|_| self.file.is_none())?.parse().ok()
    }
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    if let Some(path) = args.file.clone() {
        return run_file(&path, args, client, output).await;
    }
    let entity = args.entity.unwrap_or_default().parse().map_err(Error::from)?;
    let mut body = args.body.into_bytes();
    if body == b"-" {
        body.clear();
        std::io::stdin().take(BODY_BYTES as u64 + 1).read_to_end(&mut body)?;
    }
    let key = args.key.unwrap_or_else(|| {
        let key = twinrun_client::new_key();
        // Before it is sent, so that a command that is cut short can be repeated safely.
        remark(&format!("to repeat this invocation, add --key {key}"));
        key
    });
    let invocation = Invocation::from_json(entity, &args.handler.unwrap_or_default(), &key, &body)?;
    show(client.invoke(invocation).await, output)
}

async fn run_file(path: &Path, args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let refused =
        |why| Error::bad_request(format!("no row of {} was run:\n{why:#}", path.display()));
    let source = if path == "-" { Path::new("/dev/stdin") } else { path };
    let text = sheet::read_text(source).map_err(refused)?;
    let catalog = client.admin().catalog().await?;
    let catalog = catalog.ok_or_else(|| Error::Unavailable("no build is active yet".into()))?;
    let Args { entity, handler, ignore: ignored, in_order, .. } = args;
    let reader = Reader { entity, handler, ignored, inputs: cells::inputs(&catalog) };
    // A long file takes seconds, during which the client's links must stay alive.
    let rows = tokio::task::spawn_blocking(move || reader.parse(&text)).await?.map_err(refused)?;
    file::run(&rows, in_order, client, output).await
}
