//! Where an archive is, and how to reach it.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig,
};

use crate::drafts;
use crate::patience::patiently;

const S3_SCHEME: &str = "s3://";
/// After that the archiver begins a newer cut, which is of more use than the one that failed.
const RETRY_FOR: Duration = Duration::from_secs(5);
/// A request fails after this much silence, however long it takes in all.
const SILENCE: Duration = Duration::from_secs(30);
/// The library shows no progress of an upload, so each gets the time that its size needs at this rate.
/// A base uploads an object for every shard at once, so this is a small share of a modest link.
const SLOWEST_UPLOAD_BYTES_PER_S: usize = 8000;
/// The library has no way to turn off a timeout that keeps the settings from the environment.
const NEVER: Duration = Duration::from_secs(86_400);
const SLOW_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
    /// The same, with no limit on the wait for an answer.
    uploader: Arc<dyn ObjectStore>,
    shown: String,
    folder: Option<PathBuf>,
    credentials: Vec<String>,
    /// The object without which this is some other place than the archive.
    identity: Option<String>,
    is_patient: bool,
    /// As the answer to the last write has shown.
    keeps_versions: Arc<AtomicBool>,
}

impl Location {
    /// `text` is a folder, or `s3://BUCKET/PREFIX` with the rest in the usual `AWS_` variables. Nothing
    /// is read yet, so a keeper starts while its archive is down.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        if let Some(rest) = text.strip_prefix(S3_SCHEME) {
            return Self::in_bucket(rest, AmazonS3Builder::from_env());
        }
        ensure!(!text.contains("://"), "an archive is a folder, or {S3_SCHEME}BUCKET/PREFIX");
        let mut folder = PathBuf::new();
        // The library refuses `..`. The rest is not looked up, as its volume may hang.
        for part in std::path::absolute(text)?.components() {
            folder.push(part);
            if part == Component::ParentDir {
                folder = folder.canonicalize()?;
            }
        }
        let files = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
        let store = Arc::new(PrefixStore::new(files, Path::from_absolute_path(&folder)?));
        Ok(Self {
            uploader: store.clone(),
            store,
            shown: text.into(),
            folder: Some(folder),
            credentials: Vec::new(),
            identity: None,
            is_patient: false,
            keeps_versions: Arc::default(),
        })
    }

    /// Any store, such as the simulator's in memory.
    pub fn in_store(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            uploader: store.clone(),
            shown: store.to_string(),
            store,
            folder: None,
            credentials: Vec::new(),
            identity: None,
            is_patient: false,
            keeps_versions: Arc::default(),
        }
    }

    fn in_bucket(address: &str, builder: AmazonS3Builder) -> anyhow::Result<Self> {
        use AmazonS3ConfigKey::{
            AccessKeyId, Client, Endpoint, S3Endpoint, SecretAccessKey, Token,
        };
        let setting = |key| builder.get_config_value(&key).filter(|it| !it.is_empty());
        let endpoints = [Endpoint, S3Endpoint].into_iter().filter_map(setting);
        ensure!(
            !endpoints.chain([address.into()]).any(|it| it.contains(['@', '?'])),
            "an archive's address is logged, so it must hold no credentials and no query"
        );
        // Without them the library would ask a cloud's metadata address, and hang where there is none.
        let (Some(id), Some(secret)) = (setting(AccessKeyId), setting(SecretAccessKey)) else {
            bail!("an archive in S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        };
        let credentials = [id, secret].into_iter().chain(setting(Token)).collect();
        let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
        ensure!(!bucket.is_empty(), "write the archive as {S3_SCHEME}BUCKET/PREFIX");

        // A bucket with Object Lock refuses a write that has no checksum.
        let builder = match setting(AmazonS3ConfigKey::Checksum) {
            Some(_) => builder,
            None => builder.with_checksum_algorithm(Checksum::SHA256),
        };
        _ = twinrun_net::ring_provider().install_default();
        let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
        let limited = |builder: AmazonS3Builder, key, time| {
            builder.with_config(Client(key), humantime::format_duration(time).to_string())
        };
        let builder = limited(
            builder.with_bucket_name(bucket).with_retry(retry),
            ClientConfigKey::Timeout,
            NEVER,
        );
        let build = |builder: AmazonS3Builder| {
            anyhow::Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
        };
        Ok(Self {
            store: build(limited(builder.clone(), ClientConfigKey::ReadTimeout, SILENCE))?,
            uploader: build(builder)?,
            shown: format!("{S3_SCHEME}{address}"),
            folder: None,
            credentials,
            identity: None,
            is_patient: false,
            keeps_versions: Arc::default(),
        })
    }

    /// A text that [`Self::parse`] takes for the same place, in any working directory.
    pub(crate) fn address(&self) -> String {
        self.folder.as_ref().map_or_else(|| self.shown.clone(), |it| it.display().to_string())
    }

    pub(crate) fn requiring(&self, identity: String) -> Self {
        Self { identity: Some(identity), ..self.clone() }
    }

    /// For a long job. A folder's errors seldom pass, and one that hangs is waited for anyway.
    pub(crate) fn patient(self) -> Self {
        Self { is_patient: self.folder.is_none(), ..self }
    }

    pub(crate) fn keeps_versions(&self) -> bool {
        self.keeps_versions.load(Ordering::Relaxed)
    }

    pub(crate) fn requires(&self, identity: &str) -> bool {
        self.identity.as_deref() == Some(identity)
    }

    pub(crate) async fn get(&self, name: &str) -> anyhow::Result<Option<Bytes>> {
        let get = || async move { self.store.get(&name.into()).await?.bytes().await };
        self.look("read", name, get).await
    }

    /// `None` if there is no such object.
    async fn look<T, F: Future<Output = Result<T, Error>>>(
        &self,
        verb: &str,
        name: &str,
        request: impl Fn() -> F,
    ) -> anyhow::Result<Option<T>> {
        let step = || async {
            match self.watch(name, request()).await {
                Err(Error::NotFound { .. }) => Ok(Ok(None)),
                // Refusals of the key have kinds of their own, and do not pass.
                Err(error @ Error::Generic { .. }) => Err(self.failure(verb, name, &error)),
                answer => Ok(answer.map(Some).map_err(|error| self.failure(verb, name, &error))),
            }
        };
        patiently(|| self.is_patient, step).await?
    }

    /// Returns false if `mode` forbids replacing the object that is there.
    pub(crate) async fn put(
        &self,
        name: &str,
        content: Vec<u8>,
        mode: PutMode,
    ) -> anyhow::Result<bool> {
        self.check_place().await?;
        // A write to a folder cannot be called off, so each try would keep another thread.
        let time = match self.folder {
            Some(_) => NEVER,
            None => {
                SILENCE + Duration::from_secs((content.len() / SLOWEST_UPLOAD_BYTES_PER_S) as u64)
            }
        };
        let path = name.into();
        let write =
            tokio::time::timeout(time, self.uploader.put_opts(&path, content.into(), mode.into()));
        let written =
            self.watch(name, write).await.map_err(|late| self.failure("write", name, &late))?;
        let is_new = match written {
            Ok(PutResult { version, .. }) => {
                // That is the name of the only version in a bucket whose versioning is suspended.
                let is_kept = version.is_some_and(|it| it != "null");
                self.keeps_versions.store(is_kept, Ordering::Relaxed);
                true
            }
            Err(Error::AlreadyExists { .. }) => false,
            Err(error) => return Err(self.failure("write", name, &error)),
        };
        // A volume can go during a write, and even come back and cover what was written.
        if self.folder.is_some() {
            self.check_place().await?;
        }
        // The library also says that an object exists if S3 has refused two overlapping writes of it.
        if self.folder.is_some() || !is_new {
            ensure!(self.has(name).await?, "{} is not there after its write", self.show(name));
        }
        Ok(is_new)
    }

    /// The last parts of the names of the objects and folders that are directly in `folder`.
    pub(crate) async fn list(&self, folder: &str) -> anyhow::Result<Vec<String>> {
        self.check_place().await?;
        let list = || async move { self.store.list_with_delimiter(Some(&folder.into())).await };
        let listed = self.look("list", folder, list).await?;
        let listed = listed.with_context(|| format!("cannot list {}", self.show(folder)))?;
        // An empty listing would otherwise pass for an archive that has no cut yet.
        self.check_place().await?;
        let paths = listed.objects.iter().map(|it| &it.location).chain(&listed.common_prefixes);
        Ok(paths.filter_map(Path::filename).map(String::from).collect())
    }

    /// The last parts of the names of the objects that are in the folder of `name`, and sort after it.
    pub(crate) async fn list_after(&self, name: &str) -> anyhow::Result<Vec<String>> {
        let (folder, _) = name.rsplit_once('/').unwrap_or_default();
        let list = || self.store.list_with_offset(Some(&folder.into()), &name.into()).try_collect();
        let listed: Option<Vec<_>> = self.look("list", folder, list).await?;
        let listed = listed.with_context(|| format!("cannot list {}", self.show(folder)))?;
        Ok(listed.iter().filter_map(|it| it.location.filename()).map(String::from).collect())
    }

    pub(crate) async fn delete(&self, names: Vec<String>) -> anyhow::Result<()> {
        let first = names.first().cloned().unwrap_or_default();
        self.delete_each(&first, stream::iter(names).map(|name| Ok(name.into())).boxed()).await
    }

    /// A folder may have millions of objects, so their names are never all in memory.
    pub(crate) async fn delete_under(
        &self,
        folder: &str,
        picks: impl Fn(&str) -> bool + Send + 'static,
    ) -> anyhow::Result<()> {
        let picks = self.delete_drafts(folder, picks).await?;
        let prefix = format!("{folder}/");
        let is_picked = move |path: &Path| {
            std::future::ready(path.as_ref().strip_prefix(&prefix).is_some_and(&picks))
        };
        let paths = self.store.list(Some(&folder.into())).map_ok(|object| object.location);
        self.delete_each(folder, paths.try_filter(is_picked).boxed()).await
    }

    /// Gives `picks` back.
    async fn delete_drafts<P: Fn(&str) -> bool + Send + 'static>(
        &self,
        folder: &str,
        picks: P,
    ) -> anyhow::Result<P> {
        let Some(path) = self.folder.as_ref().map(|it| it.join(folder)) else { return Ok(picks) };
        let delete = move || drafts::delete_under(&path, "", &picks).map(|_| picks);
        let deleted = tokio::task::spawn_blocking(delete).await?;
        deleted.map_err(|error| self.failure("delete", folder, &error))
    }

    async fn delete_each(
        &self,
        shown: &str,
        paths: BoxStream<'static, Result<Path, Error>>,
    ) -> anyhow::Result<()> {
        let mut outcomes = self.store.delete_stream(paths);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure("delete", shown, &error)),
            }
        }
        Ok(())
    }

    /// Keeps other users of the machine out of a folder. Its group may be that of the other keepers.
    pub(crate) async fn make_private(&self, name: &str) -> std::io::Result<()> {
        let Some(folder) = self.folder.as_ref().map(|it| it.join(name)) else { return Ok(()) };
        match tokio::fs::metadata(&folder).await?.permissions().mode() {
            mode if mode & 0o007 == 0 => Ok(()),
            mode => tokio::fs::set_permissions(folder, Permissions::from_mode(mode & !0o007)).await,
        }
    }

    pub(crate) fn show(&self, name: &str) -> String {
        format!("{}/{name}", self.shown.trim_end_matches('/'))
    }

    async fn has(&self, name: &str) -> anyhow::Result<bool> {
        let head = || async move { self.store.head(&name.into()).await };
        Ok(self.look("read", name, head).await?.is_some())
    }

    pub(crate) async fn check_place(&self) -> anyhow::Result<()> {
        if let Some(identity) = &self.identity {
            ensure!(
                self.has(identity).await?,
                "{} is missing, so this is not the cluster's archive; mount its volume or, if it is \
                 lost for good, begin another with `twinrun retention --no-archive`",
                self.show(identity)
            );
            return Ok(());
        }
        // The library would make the folder.
        let Some(folder) = &self.folder else { return Ok(()) };
        let found = self.watch("", tokio::fs::metadata(folder)).await;
        found.map(drop).map_err(|error| anyhow!("cannot open the archive {}: {error}", self.shown))
    }

    /// A server that hangs gives no error for a long time, and a folder may never give one.
    async fn watch<T>(&self, name: &str, request: impl Future<Output = T>) -> T {
        let mut request = std::pin::pin!(request);
        loop {
            match tokio::time::timeout(SLOW_AFTER, &mut request).await {
                Ok(answer) => return answer,
                Err(_) => tracing::warn!(object = self.show(name), "the archive does not answer"),
            }
        }
    }

    fn failure(&self, verb: &str, name: &str, error: &dyn std::fmt::Display) -> anyhow::Error {
        let text = error.to_string();
        // After its code, a refusal by S3 quotes the request, with the session token in hexadecimal.
        let text = text.split_inclusive("</Code>").next().unwrap_or_default().to_owned();
        let text = self.credentials.iter().fold(text, |text, it| text.replace(it, "(hidden)"));
        anyhow!("cannot {verb} {}: {text}", self.show(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn builder() -> AmazonS3Builder {
        let builder = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
        builder.with_access_key_id("the-id").with_secret_access_key("the-secret")
    }

    /// A server whose status and body depend on the head of the request.
    async fn served_by(answer: fn(&str) -> (&'static str, &'static str)) -> Location {
        use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            loop {
                let (mut socket, mut head) =
                    (BufReader::new(listener.accept().await.unwrap().0), String::new());
                while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
                let (status, body) = answer(&head);
                let length = body.len();
                let answer = format!(
                    "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
                );
                socket.write_all(answer.as_bytes()).await.unwrap();
            }
        });
        let builder = builder().with_endpoint(endpoint).with_allow_http(true);
        Location::in_bucket("bucket/ledger", builder).unwrap()
    }

    #[tokio::test]
    async fn a_gateways_page_does_not_pass_for_an_archive_with_no_cut() {
        const PAGE: (&str, &str) = ("200 OK", "<html><body>Back soon</body></html>");
        const EMPTY: (&str, &str) = ("200 OK", "<ListBucketResult></ListBucketResult>");
        const MISSING: (&str, &str) = ("404 Not Found", "");
        let last_number = async |answer| {
            let (location, id) = (served_by(answer).await, twinrun_proto::TimelineId(7));
            crate::timeline::Timeline { location, id }.last_number().await
        };
        let refusal = last_number(|_| PAGE).await.unwrap_err().to_string();
        assert!(refusal.contains("cannot tell whether"), "{refusal}");
        let flapping = last_number(|head| if head.contains("oldest-cut") { MISSING } else { PAGE });
        let refusal = flapping.await.unwrap_err().to_string();
        assert!(refusal.ends_with("cuts/000000/000/001"), "{refusal}");
        let empty = last_number(|head| if head.contains("list-type") { EMPTY } else { MISSING });
        assert_eq!(empty.await.unwrap(), None);
    }

    #[tokio::test]
    async fn a_write_that_conflicts_with_a_failed_one_does_not_count_as_stored() {
        let location = served_by(|head| {
            (if head.starts_with("PUT") { "409 Conflict" } else { "404 Not Found" }, "")
        })
        .await;
        let refusal = location.put("x", Vec::new(), PutMode::Create).await.unwrap_err();
        assert_eq!(refusal.to_string(), "s3://bucket/ledger/x is not there after its write");
    }

    #[tokio::test]
    async fn a_bucket_with_object_lock_takes_writes_and_is_known_to_keep_versions() {
        let location = served_by(|head| match head.contains("x-amz-checksum-sha256: ") {
            true => ("200 OK\r\nETag: 1\r\nx-amz-version-id: 7", ""),
            false => ("400 Bad Request", ""),
        })
        .await;
        assert!(!location.keeps_versions());
        assert!(location.put("x", Vec::new(), PutMode::Create).await.unwrap());
        assert!(location.keeps_versions());
    }

    #[tokio::test]
    async fn a_patient_read_outlasts_errors_that_the_library_does_not_but_no_refusal_of_its_key() {
        static TIMEOUTS: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
        let location = served_by(|head| match head.contains("secret") {
            true => ("403 Forbidden", ""),
            false if TIMEOUTS.fetch_add(1, Ordering::Relaxed) < 3 => ("400 Bad Request", ""),
            false => ("404 Not Found", ""),
        })
        .await;
        assert!(location.get("x").await.is_err());
        let location = location.patient();
        assert_eq!(location.get("x").await.unwrap(), None);
        assert!(location.get("secret").await.is_err());
    }

    #[tokio::test]
    async fn the_draft_of_a_killed_writer_expires_with_its_object() {
        let dir = tempfile::tempdir().unwrap();
        let location = Location::parse(dir.path().to_str().unwrap()).unwrap();
        let mut uploads = Vec::new();
        for name in ["bases/1/0/a", "bases/1/0/a", "bases/2/0/a", "bases/3/0/a"] {
            // The library names these drafts as it does those of a whole object.
            let mut upload = location.store.put_multipart(&name.into()).await.unwrap();
            upload.put_part("secret".into()).await.unwrap();
            uploads.push(upload);
        }
        location.put("bases/2/0/b", Vec::new(), PutMode::Create).await.unwrap();

        let expired = ["1/0/a", "2/0/a", "2/0/b"];
        location.delete_under("bases", move |name| expired.contains(&name)).await.unwrap();
        let left = std::fs::read_dir(dir.path().join("bases")).unwrap();
        assert_eq!(Vec::from_iter(left.map(|it| it.unwrap().file_name())), ["3"]);
        uploads.pop().unwrap().complete().await.unwrap();
        assert_eq!(location.get("bases/3/0/a").await.unwrap().unwrap(), "secret");
        location.delete_under("missing", |_| true).await.unwrap();
    }

    #[test]
    fn a_folder_is_not_looked_up_when_it_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let link = dir.path().join("link");
        std::os::unix::fs::symlink(dir.path(), &link).unwrap();
        assert_eq!(Location::parse(link.to_str().unwrap()).unwrap().folder, Some(link));
    }

    #[test]
    fn no_error_quotes_a_credential() {
        let location = Location::in_bucket("bucket/ledger", builder()).unwrap();
        let refusal =
            "the-id: <Code>Denied</Code><CanonicalRequestBytes>74 68</CanonicalRequestBytes>";
        assert_eq!(
            location.failure("read", "x", &refusal).to_string(),
            "cannot read s3://bucket/ledger/x: (hidden): <Code>Denied</Code>"
        );
        let refused = Location::in_bucket("the-id:the-secret@bucket", builder()).err().unwrap();
        assert!(!refused.to_string().contains("the-"), "{refused}");
    }
}
