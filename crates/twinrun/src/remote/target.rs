//! Which cluster a command is for. No option takes a token, because others can read command lines.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use twinrun_client::{Access, Client, ConnectError, Entity, Patience};
use twinrun_net::provision::Folder;
use twinrun_net::{Token, files};

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Target {
    /// A cluster.json, or the folder that holds it. $TWINRUN_SEEDS and $TWINRUN_CA are then ignored
    /// [env: TWINRUN_CLUSTER]
    #[arg(long, global = true, value_name = "PATH")]
    cluster: Option<PathBuf>,
    /// A keeper's host:port, in place of the cluster file's. Repeatable [env: TWINRUN_SEEDS]
    #[arg(long = "seed", global = true, value_delimiter = ',', value_name = "ADDRESS")]
    seeds: Vec<String>,
    /// The certificate of the cluster's authority, in place of the cluster file's [env: TWINRUN_CA]
    #[arg(long, global = true, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// A file that holds the token, in place of $TWINRUN_TOKEN or the cluster file's
    #[arg(long, global = true, env = "TWINRUN_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// How long to keep trying [default: 10, and a split, drain or recovery is awaited to its end]
    #[arg(long, global = true, value_name = "SECONDS", value_parser = seconds)]
    pub(super) wait: Option<Duration>,
    /// The token's file may be a pipe, which gives its text only once.
    #[arg(skip)]
    token_text: OnceLock<Option<String>>,
}

impl Target {
    /// `entity` is given if the command is about no other.
    pub async fn connect(&self, entity: Option<&Entity>) -> Result<Client, ConnectError> {
        let client = match entity {
            Some(entity) => Client::connect_for(&self.access()?, entity).await?,
            None => Client::connect(&self.access()?).await?,
        };
        Ok(client.with_patience(Patience::insisting(self.patience())))
    }

    /// How long each question is tried.
    pub fn patience(&self) -> Duration {
        self.wait.unwrap_or(Patience::default().wait)
    }

    pub fn access(&self) -> Result<Access, ConnectError> {
        let (cluster, ca) = (self.cluster_file(), self.ca_file());
        let listed = |all: OsString| all.to_string_lossy().split(',').map(String::from).collect();
        let seeds = Some(self.seeds.clone()).filter(|seeds| !seeds.is_empty());
        let seeds = seeds.or(self.variable("TWINRUN_SEEDS").map(listed));

        let file = cluster.map(Access::read).transpose()?;
        let file = file.as_ref();

        let token = self.read_token()?.or_else(|| std::env::var("TWINRUN_TOKEN").ok());
        let token = token.as_deref().map(Token::from);
        Ok(Access {
            seeds: needed(seeds.or(file.map(|it| it.seeds.clone())), "--seed")?,
            ca: needed(read(&ca)?.or(file.map(|it| it.ca.clone())), "--ca")?,
            token: needed(token.or(file.map(|it| it.token.clone())), "--token-file")?,
        })
    }

    /// Where `twinrun init`, or else `twinrun dev`, has put the configuration of this cluster.
    pub fn config_file(&self) -> Option<PathBuf> {
        let of_dev = || Some(self.cluster_file()?.with_file_name("config"));
        let folder = self.ca_file().map(|file| file.with_file_name("")).or_else(of_dev)?;
        Some(Folder::at(folder).config_file())
    }

    fn cluster_file(&self) -> Option<PathBuf> {
        let path = self.cluster.clone().or(self.variable("TWINRUN_CLUSTER").map(PathBuf::from))?;
        // A path that cannot be examined is read as a file, which reports the cause.
        let is_folder = twinrun_files::is_dir(&path).unwrap_or(false);
        Some(if is_folder { path.join("cluster.json") } else { path })
    }

    fn ca_file(&self) -> Option<PathBuf> {
        self.ca.clone().or(self.variable("TWINRUN_CA").map(PathBuf::from))
    }

    /// A shell's variables may be another cluster's than the one that the command names.
    fn variable(&self, name: &str) -> Option<OsString> {
        std::env::var_os(name).filter(|_| self.cluster.is_none())
    }

    fn read_token(&self) -> Result<Option<String>, ConnectError> {
        let text = self.token_text.get().cloned().map_or_else(|| read(&self.token_file), Ok)?;
        Ok(self.token_text.get_or_init(|| text).clone())
    }
}

fn read(path: &Option<PathBuf>) -> Result<Option<String>, ConnectError> {
    let text = path.as_deref().map(files::read).transpose();
    text.map_err(|error| ConnectError::Settings(format!("{error:#}")))
}

fn needed<T>(value: Option<T>, option: &str) -> Result<T, ConnectError> {
    let why = format!("say which cluster: give --cluster (or set TWINRUN_CLUSTER), or {option}");
    value.ok_or(ConnectError::Settings(why))
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds, up to 86400")
}

#[test]
fn the_tokens_file_is_read_once() {
    use clap::{Args, FromArgMatches};

    let [token, ca] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let [token_path, ca_path] = [&token, &ca].map(|file| file.path().to_str().unwrap());
    let words = ["twinrun", "--seed", "a:1", "--token-file", token_path, "--ca", ca_path];
    let matches = Target::augment_args(clap::Command::new("twinrun")).get_matches_from(words);
    let target = Target::from_arg_matches(&matches).unwrap();
    target.access().unwrap();
    drop(token);
    std::fs::write(&ca, "another authority").unwrap();
    assert_eq!(target.access().unwrap().ca, "another authority");
}
