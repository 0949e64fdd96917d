//! HTTP services, from `--services FILE` and `--service NAME=URL`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use serde::Deserialize;
use twinrun_net::{FilesInForce, files};
use twinrun_proto::Name;
use twinrun_proto::names::check_identifier;

use super::bequest::FilesOf;
use crate::service::{Http, ReadFile, recording_reads};

const FORMAT: u32 = 1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    format: u32,
    #[serde(default)]
    services: BTreeMap<Name, Settings>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    url: Option<String>,
    /// The three paths are relative to the file's folder.
    ca_file: Option<PathBuf>,
    cert_file: Option<PathBuf>,
    /// By default, the key is read from `cert_file`.
    key_file: Option<PathBuf>,
    #[serde(default)]
    headers: BTreeMap<String, String>,
}

/// A worker that has restarted itself goes on with the files that it had, if the present ones will not do.
pub fn configure_or_resume(
    file: Option<&Path>,
    flags: &[String],
) -> anyhow::Result<BTreeMap<Name, Http>> {
    let configure_from = |source: ReadFile| {
        let (services, texts) = recording_reads(source, |read| configure(file, flags, read));
        let services = services?;
        texts.iter().for_each(|(path, text)| FilesOf::Services.note(path, text));
        anyhow::Ok(services)
    };
    configure_from(&files::read).or_else(|error| {
        let inherited = |path: &Path| FilesOf::Services.inherited(path).context("none was kept");
        let Ok(services) = configure_from(&inherited) else { return Err(error) };
        tracing::error!(problem = format!("{error:#}"), "keeping the earlier services");
        Ok(services)
    })
}

/// A flag replaces the URL that the file gives for that service, and keeps its other settings.
fn configure(
    file: Option<&Path>,
    flags: &[String],
    read: ReadFile,
) -> anyhow::Result<BTreeMap<Name, Http>> {
    let mut services = file.map(|path| parse(path, &read(path)?)).transpose()?.unwrap_or_default();
    for flag in flags {
        let (name, url) = flag.split_once('=').context("write a service as --service NAME=URL")?;
        services.entry(name.into()).or_default().url = Some(url.into());
    }
    let build = |(name, settings): (Name, Settings)| {
        check_identifier("service name", &name)?;
        let http =
            settings.build(read).with_context(|| format!("cannot set up the service {name:?}"))?;
        Ok((name, http))
    };
    services.into_iter().map(build).collect()
}

fn parse(path: &Path, text: &str) -> anyhow::Result<BTreeMap<Name, Settings>> {
    // The parser's own message can quote the line, which may hold a secret.
    let mut file: File = toml::from_str(text).map_err(|error| {
        let line = 1 + text[..error.span().unwrap_or_default().start].matches('\n').count();
        let shape = "`format = 1`, then [services.NAME] with `url`, `ca_file`, `cert_file`, \
             `key_file` and a `headers` table";
        anyhow!("{}, line {line}: expected {shape}", path.display())
    })?;
    ensure!(file.format == FORMAT, "{}: this program reads format {FORMAT}", path.display());
    for Settings { ca_file, cert_file, key_file, .. } in file.services.values_mut() {
        for named in [ca_file, cert_file, key_file].into_iter().flatten() {
            *named = path.parent().unwrap_or(path).join(&named);
        }
    }
    Ok(file.services)
}

impl Settings {
    fn build(self, read: ReadFile) -> anyhow::Result<Http> {
        let url = self.url.context("it has no URL")?;
        let http = match self.ca_file {
            Some(ca_file) => Http::trusting_from(&url, &ca_file, read)?,
            None => Http::new(&url)?,
        };
        let http = match (&self.cert_file, &self.key_file) {
            (Some(cert), key) => {
                http.client_certificate_from(cert, key.as_ref().unwrap_or(cert), read)?
            }
            (None, Some(_)) => bail!("it has a `key_file` and no `cert_file`"),
            (None, None) => http,
        };
        Ok(self.headers.iter().try_fold(http, |http, (name, value)| http.header(name, value))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(text: &str, flags: &[&str]) -> Result<Vec<Name>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let flags: Vec<String> = flags.iter().map(|flag| flag.to_string()).collect();
        let services = configure(Some(file.path()), &flags, &files::read)
            .map_err(|error| format!("{error:#}"))?;
        Ok(services.into_keys().collect())
    }

    #[test]
    fn flags_complete_the_file() {
        let text = "format = 1\n[services.bank]\nheaders = { authorization = \"Bearer x\" }";
        assert!(names(text, &[]).unwrap_err().contains("\"bank\": it has no URL"));
        assert_eq!(names(text, &["bank=http://b", "risk=http://r"]).unwrap(), ["bank", "risk"]);
    }

    #[test]
    fn mistakes_are_named_and_secrets_are_not() {
        for (text, flag, cause) in [
            ("format = 1\n[services.bank]\nheaders = \"secret\"", "a=http://a", "line 3"),
            ("format = 2", "a=http://a", "reads format 1"),
            ("format = 1", "http://me:secret@bank", "NAME=URL"),
            ("format = 1", "http://bank/?secret=1", "service name"),
            ("format = 1\n[services.a]\nheaders.x = \"secret\\n\"", "a=http://a", "control"),
        ] {
            let error = names(text, &[flag]).unwrap_err();
            assert!(error.contains(cause) && !error.contains("secret"), "{error}");
        }
    }
}
