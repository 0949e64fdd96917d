//! A token's entry in the configuration.

use std::time::SystemTime;

use serde::Deserialize;
use twinrun_proto::names::{check_handler_name, check_identifier};
use twinrun_proto::token::NAME_BYTES;
use twinrun_proto::{Name, TokenId};

use crate::{Rights, Scope, TokenDigest};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "WrittenGrant")]
pub struct Grant {
    name: Name,
    pub sha256: TokenDigest,
    pub rights: std::sync::Arc<Rights>,
    /// Each keeper goes by its own clock.
    pub expires: Option<SystemTime>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenGrant {
    /// An entry without one is named after its scope.
    name: Option<String>,
    scope: Scope,
    sha256: TokenDigest,
    handlers: Option<Vec<Name>>,
    expires: Option<toml::value::Datetime>,
}

impl TryFrom<WrittenGrant> for Grant {
    type Error = String;

    fn try_from(
        WrittenGrant { name, scope, sha256, handlers, expires }: WrittenGrant,
    ) -> Result<Self, String> {
        let expires = expires.map(|it| humantime::parse_rfc3339(&it.to_string())).transpose();
        let expires = expires.map_err(|_| "write `expires` in UTC, as in 2030-01-31T00:00:00Z")?;
        let grant = Self::new(&name.unwrap_or_else(|| scope.to_string()), scope, sha256, handlers)?;
        Ok(Self { expires, ..grant })
    }
}

impl Grant {
    pub fn new(
        name: &str,
        scope: Scope,
        sha256: TokenDigest,
        handlers: Option<Vec<Name>>,
    ) -> Result<Self, String> {
        let token = TokenId::new(name, &sha256.to_string());
        let token = token.ok_or(format!("a token's name may have {NAME_BYTES} bytes"))?;
        check_identifier("token name", name).map_err(|bad| bad.to_string())?;
        if let Some(handlers) = &handlers {
            if !matches!(scope, Scope::Read | Scope::Invoke) {
                return Err("only a read or an invoke token can be limited to handlers".into());
            } else if handlers.is_empty() {
                return Err("`handlers` is empty: name one, or delete the token's entry".into());
            }
            handlers
                .iter()
                .try_for_each(|it| check_handler_name(it))
                .map_err(|bad| bad.to_string())?;
        }
        let rights = Rights { token, scope, handlers }.into();
        Ok(Self { name: name.into(), sha256, rights, expires: None })
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.expires.is_some_and(|end| end <= SystemTime::now())
    }

    /// For a token that is named after its scope, and has all of that scope.
    pub fn of_scope(scope: Scope, sha256: TokenDigest) -> Self {
        Self::new(&scope.to_string(), scope, sha256, None).expect("a scope's name is a valid one")
    }

    /// Whether its rights, which may have been narrowed, could still be written in the file.
    pub(crate) fn is_valid(&self) -> bool {
        Self::new(&self.name, self.rights.scope, self.sha256, self.rights.handlers.clone()).is_ok()
    }

    /// An entry to append to the file.
    pub fn render(&self) -> String {
        let (Self { name, sha256, .. }, Rights { scope, handlers, .. }) = (self, &*self.rights);
        let handlers = handlers.as_ref().map(|names| {
            format!(
                "handlers = {}\n",
                toml::Value::from(Vec::from_iter(names.iter().map(Name::as_str)))
            )
        });
        let handlers = handlers.unwrap_or_default();
        let expires = self.expires.map(humantime::format_rfc3339_seconds);
        let expires = expires.map(|end| format!("expires = {end}\n")).unwrap_or_default();
        format!(
            "\n[[tokens]]\nscope = \"{scope}\"\nsha256 = \"{sha256}\"\nname = \"{name}\"\n{expires}{handlers}"
        )
    }
}

#[test]
fn an_entry_is_read_as_it_was_written_and_a_senseless_limit_is_refused() {
    let parse = |text: &str| toml::from_str::<Grant>(&text.replace("[[tokens]]", ""));
    let handlers = Some(vec!["account/transfer".into()]);
    let grant = Grant::new("checkout", Scope::Invoke, TokenDigest::of("abc"), handlers).unwrap();
    assert_eq!(grant.rights.token.as_str(), "checkout:ba7816");
    let grant = Grant { expires: humantime::parse_rfc3339("2020-01-31T00:00:00Z").ok(), ..grant };
    assert!(grant.has_expired());
    let text = grant.render();
    assert_eq!(parse(&text).unwrap(), grant);
    let unnamed = parse(&text.replace("name = \"checkout\"", "")).unwrap();
    assert_eq!(unnamed.rights.token.as_str(), "invoke:ba7816");
    for (sound, mistake, why) in [
        ("invoke", "admin", "only a read or an invoke token"),
        ("\"account/transfer\"", "", "is empty"),
        ("account/", "", "TYPE/HANDLER"),
        ("transfer", "*", "TYPE/HANDLER"),
        ("T00:00:00Z", "", "in UTC"),
        ("00Z", "00+01:00", "in UTC"),
        ("checkout", "check out", "token name"),
        ("checkout", &"c".repeat(33), "32 bytes"),
    ] {
        let refusal = parse(&text.replace(sound, mistake)).unwrap_err();
        assert!(refusal.message().contains(why), "{refusal}");
    }
}
