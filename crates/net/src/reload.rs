//! Follows a node's credentials, configuration and certificates, so that no change to them
//! needs a restart.
//!
//! Each file is taken up by itself. A certificate that has expired, or a file that is missing, must
//! not keep a deleted token or a revoked node alive.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use tokio::sync::watch;

use crate::access::Access;
use crate::config::{Config, FOUNDING};
use crate::tls::{self, Credentials};
use crate::{Grant, Identity, files, withdrawals};

const POLL: Duration = Duration::from_secs(1);
const SETTLING: Duration = Duration::from_millis(200);
/// An editor or a copy empties a file before it writes it, and may stall in between.
const EMPTY_WHILE_SAVED: Duration = Duration::from_secs(10);
const WARNING_DAYS: i64 = 30;
const TOKEN_WARNING: Duration = Duration::from_secs(7 * 86_400);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const KEEPING: &str = "keeping the earlier credentials and configuration";

pub(crate) struct Files {
    pub credentials: PathBuf,
    pub config: Option<PathBuf>,
    pub https: Option<PathBuf>,
    pub in_force: Option<&'static dyn FilesInForce>,
}

/// Carries the texts that a process goes by across a restart of its own.
pub trait FilesInForce: Sync {
    /// What the process went by in place of this file just before it restarted itself.
    fn inherited(&self, path: &Path) -> Option<String>;
    fn note(&self, path: &Path, text: &str);
}

/// Brings a file's new text into `Access`. It may do so in part, and still fail.
type Apply = fn(&mut Access, &str) -> anyhow::Result<()>;

struct Followed<A = Apply> {
    path: PathBuf,
    apply: A,
    /// The text that was last read, or empty if the file could not be.
    text: String,
    /// Why that text is not in force.
    problem: Option<String>,
    empty_since: Option<Instant>,
}

impl Files {
    /// Loads the files now, and again whenever they change, until the last receiver is dropped.
    pub fn follow(self) -> anyhow::Result<watch::Receiver<Arc<Access>>> {
        let mut all = Vec::new();
        let credentials = self.load(&self.credentials, Credentials::parse, renew, &mut all)?;
        let config =
            self.config.as_ref().map(|it| self.load(it, parse_config, reconfigure, &mut all));
        let https =
            self.https.as_ref().map(|it| self.load(it, tls::https_from, replace_https, &mut all));
        let (config, https) = (config.transpose()?, https.transpose()?);
        let mut access = Access { credentials, config, https, rejected_files: 0 };
        // A process that has restarted itself judges each text as it would have while it ran. An
        // empty one may be in the midst of being saved.
        for file in all.iter_mut().filter(|it| self.in_force.is_some() && !it.text.is_empty()) {
            let name = file.path.display().to_string();
            let applied = (file.apply)(&mut access, &file.text).context(name);
            file.problem = applied.err().map(|error| format!("{error:#}"));
        }
        for file in all.iter().filter(|file| file.problem.is_some()) {
            access.rejected_files += 1;
            tracing::error!(problem = file.problem, "{KEEPING}");
        }
        self.note(&access);
        let (publish, access) = watch::channel(Arc::new(access));
        let follow = move || {
            let (mut next_warning, mut expired) = (Instant::now(), Vec::new());
            while !publish.is_closed() {
                if next_warning <= Instant::now() {
                    warn_of_expiry(&publish.borrow().credentials.identity);
                    publish.borrow().grants().for_each(warn_of_token_expiry);
                    next_warning += WARNING_INTERVAL;
                }
                std::thread::sleep(POLL);
                reload(&mut all, &publish, |access| self.note(access));
                // This has every open link checked again, which closes those of the expired tokens.
                publish.send_if_modified(|access| {
                    let now = access.grants().filter(|it| it.has_expired()).map(|it| it.sha256);
                    let earlier = std::mem::replace(&mut expired, now.collect());
                    earlier != expired
                });
            }
        };
        std::thread::Builder::new().name("reload".into()).spawn(follow)?;
        Ok(access)
    }

    /// Prefers what was in force before a restart, which the present text must be checked against.
    fn load<T>(
        &self,
        path: &Path,
        parse: fn(&str) -> anyhow::Result<T>,
        apply: Apply,
        followed: &mut Vec<Followed>,
    ) -> anyhow::Result<T> {
        let read = files::read_lossy(path);
        let text = read.as_deref().unwrap_or_default().to_owned();
        let parsed = read.and_then(|text| parse(&text).with_context(|| path.display().to_string()));
        let problem = parsed.as_ref().err().map(|error| format!("{error:#}"));
        followed.push(Followed { path: path.into(), apply, text, problem, empty_since: None });
        let inherited = || parse(&self.in_force?.inherited(path)?).ok();
        inherited().map_or(parsed, Ok)
    }

    /// The configuration is written anew, so that it has what faulty files have withdrawn.
    fn note(&self, access: &Access) {
        let Some(in_force) = self.in_force else { return };
        in_force.note(&self.credentials, &access.credentials.pem);
        if let (Some(path), Some(config)) = (&self.config, &access.config) {
            in_force.note(path, &config.render());
        }
    }
}

/// `note` hears of a change before it is in force, so that a restart cannot undo one.
fn reload(files: &mut [Followed], publish: &watch::Sender<Arc<Access>>, note: impl Fn(&Access)) {
    let mut access = Access::clone(&publish.borrow());
    let changed = files.iter_mut().filter_map(|file| file.reload(&mut access)).collect::<Vec<_>>();
    if changed.is_empty() {
        return;
    }
    access.rejected_files = files.iter().filter(|file| file.problem.is_some()).count();
    let serial = access.credentials.identity.serial.clone();
    note(&access);
    publish.send_replace(Arc::new(access));
    if changed.iter().any(Result::is_ok) {
        tracing::info!(serial, "reloaded the credentials and configuration");
    }
    for problem in changed.into_iter().filter_map(Result::err) {
        tracing::error!(problem, "{KEEPING}");
    }
}

/// Calls `take_up` whenever one of the files differs from its text, until `target` is dropped. A call
/// that fails is repeated, as a certificate may be written some time before its key.
pub fn follow_files<T: Send + Sync + 'static>(
    texts: Vec<(PathBuf, String)>,
    target: &Arc<T>,
    take_up: impl Fn(&T) -> anyhow::Result<()> + Send + 'static,
) -> std::io::Result<()> {
    let target = Arc::downgrade(target);
    let follow = move || {
        let apply = |target: &mut Arc<T>, _: &str| take_up(target);
        let followed =
            |(path, text)| Followed { path, apply, text, problem: None, empty_since: None };
        let mut all: Vec<_> = texts.into_iter().map(followed).collect();
        loop {
            std::thread::sleep(POLL);
            let Some(mut target) = target.upgrade() else { return };
            for file in &mut all {
                match file.reload(&mut target) {
                    Some(Ok(())) => tracing::info!(file = %file.path.display(), "reloaded a file"),
                    Some(Err(problem)) => {
                        tracing::error!(problem, "keeping a file's earlier content")
                    }
                    None => {}
                }
            }
        }
    };
    std::thread::Builder::new().name("reload".into()).spawn(follow).map(drop)
}

impl<A> Followed<A> {
    /// `None` if there is no news. A text that failed is tried again, as a certificate that is not
    /// valid yet will be.
    fn reload<T>(&mut self, target: &mut T) -> Option<Result<(), String>>
    where
        A: Fn(&mut T, &str) -> anyhow::Result<()>,
    {
        let read = files::read_lossy(&self.path);
        let text = read.as_deref().unwrap_or_default().to_owned();
        let is_empty = read.is_ok() && text.is_empty();
        self.empty_since = is_empty.then(|| self.empty_since.unwrap_or_else(Instant::now));
        if self.empty_since.is_some_and(|since| since.elapsed() < EMPTY_WHILE_SAVED) {
            return None;
        }
        let is_new = text != self.text;
        if is_new {
            // A file that is still being copied may be valid, and yet lack its last tokens.
            std::thread::sleep(SETTLING);
            if text != files::read_lossy(&self.path).unwrap_or_default() {
                return None;
            }
        } else if self.problem.is_none() {
            return None;
        }
        let name = || self.path.display().to_string();
        let applied = read.and_then(|text| (self.apply)(target, &text).with_context(name));
        let applied = applied.map_err(|error| format!("{error:#}"));
        (self.text, self.problem) = (text, applied.clone().err());
        (is_new || applied.is_ok()).then_some(applied)
    }
}

fn renew(access: &mut Access, text: &str) -> anyhow::Result<()> {
    let credentials = Credentials::parse(text)?;
    let (old, new) = (&access.credentials.identity, &credentials.identity);
    ensure!(
        (&new.cluster, new.role, &new.name) == (&old.cluster, old.role, &old.name),
        "it now holds the credentials of another node"
    );
    access.credentials = credentials;
    Ok(())
}

fn parse_config(text: &str) -> anyhow::Result<Config> {
    Ok(Config::parse(text)?)
}

fn reconfigure(access: &mut Access, text: &str) -> anyhow::Result<()> {
    let config = access.config.as_mut().expect("a file is followed only once it has loaded");
    let usable = parse_config(text).and_then(|new| {
        // It may be another cluster's file.
        ensure!(
            new.founding_seal() == config.founding_seal(),
            "{FOUNDING} cannot change; put them back"
        );
        Ok(new)
    });
    *config = usable.inspect_err(|_| withdrawals::apply(config, text))?;
    Ok(())
}

fn replace_https(access: &mut Access, text: &str) -> anyhow::Result<()> {
    let https = tls::https_from(text)?;
    // At the start there is no better one to keep, and the node's other links must still come up.
    ensure!(https.was_valid, "its certificate has expired, or is not valid yet");
    access.https = Some(https);
    Ok(())
}

fn warn_of_expiry(own: &Identity) {
    let days = (own.expires - time::OffsetDateTime::now_utc().unix_timestamp()) / 86_400;
    if days < WARNING_DAYS {
        tracing::warn!(days, "this node's certificate expires soon; run `twinrun init renew`");
    }
}

fn warn_of_token_expiry(grant: &Grant) {
    let left = grant.expires.and_then(|end| end.duration_since(SystemTime::now()).ok());
    if let Some(left) = left.filter(|it| *it < TOKEN_WARNING) {
        let (token, hours) = (grant.rights.token.as_str(), left.as_secs() / 3600);
        tracing::warn!(token, hours, "a token expires soon; run `twinrun init token`");
    }
}
