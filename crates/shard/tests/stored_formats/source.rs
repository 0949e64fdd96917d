//! Finds the stored types in the source, and describes each variant and field in one line.
//!
//! Tracing `Deserialize` would not do: it cannot reach private types, and takes two types of one name
//! for the same.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item, UseTree};

/// What is stored by itself, or as bytes inside another value. The rows that have a prefix, and all
/// types that any of these contain, are found without being listed.
const ROOTS: &[&str] = &[
    "proto::commits::FeedPosition",
    "proto::commits::PastCommit",
    "proto::disk::Row",
    "proto::disk::Tombstone",
    "proto::divergence::Divergence",
    "proto::effect::Notice",
    "proto::incident::Withheld",
    "proto::outcome::Outcome",
    "proto::proof::Agreement",
    "proto::proof::Conclusion",
    "proto::request::Bounce",
    "proto::request::Record",
    "replication::entry::Header",
    "replication::lineage::Lineage",
    "replication::membership::Membership",
    "server::data_dir::Owner",
    "shard::entry::Entry",
    "shard::head::Head",
    "shard::rows::UndeliveredRow",
    "shard::sends::Control",
    "storage::log::Header",
    "storage::log::Record",
    "storage::store::Footer",
    "storage::store::Manifest",
    "storage::store::Trailer",
    // Their seals are part of an entry's digest.
    "proto::admin::AdminAnswer",
    "proto::proof::Concluded",
    "proto::proof::Reading",
    "proto::proof::Underway",
    "proto::proof::Unused",
];
/// Most of its variants only cross links, so what they contain may change.
const NUMBERS_ONLY: &str = "proto::admin::AdminAnswer";

#[derive(Default)]
struct Definition {
    members: Vec<String>,
    /// Every word that may name a type in it.
    mentions: BTreeSet<String>,
    /// The paths in its file's `use` lines.
    imports: Vec<Vec<String>>,
}

/// By crate, top module and name, so that a type may move within its module.
type Definitions = BTreeMap<String, Definition>;

pub fn stored_definitions(crates: &Path) -> Vec<String> {
    let mut all = Definitions::new();
    for name in ["proto", "replication", "server", "shard", "storage"] {
        let source = crates.join(name).join("src");
        for file in walkdir::WalkDir::new(&source).sort_by_file_name() {
            let path = file.unwrap().into_path();
            if path.extension().is_some_and(|it| it == "rs") {
                let top = path.strip_prefix(&source).unwrap().iter().next().unwrap();
                let module = format!("{name}::{}", top.to_str().unwrap().trim_end_matches(".rs"));
                read_file(&module, &fs::read_to_string(&path).unwrap(), &mut all);
            }
        }
    }
    let (mut stored, mut unvisited) = (BTreeSet::new(), [ROOTS, &["shard::rows::book"]].concat());
    while let Some(path) = unvisited.pop() {
        let definition = all.get(path).unwrap_or_else(|| panic!("there is no type {path}"));
        if stored.insert(path) && path != NUMBERS_ONLY {
            unvisited.extend(definition.mentions.iter().filter_map(|it| resolve(it, path, &all)));
        }
    }
    let lines = |path| all[path].members.iter().map(move |member| format!("{path} {member}"));
    stored.into_iter().flat_map(|path: &str| lines(path)).collect()
}

/// Of the types with this name, the one that the file imports or the definition spells out, or else the nearest.
fn resolve<'a>(name: &str, from: &str, all: &'a Definitions) -> Option<&'a str> {
    let import = all[from].imports.iter().find(|path| path.last().unwrap() == name);
    let own_crate = from.split("::").next().unwrap();
    let hints: Vec<_> = match import {
        Some(path) => {
            let plain = |it: &'a String| it.trim_start_matches("twinrun_");
            path.iter().map(plain).map(|it| if it == "crate" { own_crate } else { it }).collect()
        }
        None => {
            let spelt =
                all[from].members.iter().filter_map(|it| it.split_once(&format!("::{name}")));
            spelt.filter_map(|(before, _)| before.rsplit("::").next()).collect()
        }
    };
    let closeness = |path: &&String| {
        let shared = path.split("::").zip(from.split("::")).take_while(|(a, b)| a == b).count();
        (path.split("::").filter(|it| hints.contains(it)).count(), shared)
    };
    let named = all.keys().filter(|path| path.rsplit("::").next() == Some(name));
    named.max_by_key(closeness).map(String::as_str)
}

fn read_file(module: &str, source: &str, all: &mut Definitions) {
    let items = syn::parse_file(source).unwrap().items;
    let mut imports = Vec::new();
    for item in &items {
        if let Item::Use(item) = item {
            flatten(&item.tree, Vec::new(), &mut imports);
        }
    }
    for item in &items {
        let types =
            |fields: &Fields| fields.iter().map(|it| text(&it.ty) + " ").collect::<String>();
        let (name, members, more) = match item {
            Item::Struct(it) => {
                let fields = fields(&it.fields).into_iter().enumerate();
                let members = fields.map(|(n, field)| format!("field {n} {field}")).collect();
                // A skipped field may be stored by hand, as the view's are.
                (it.ident.to_string(), members, serde_options(&it.attrs) + &types(&it.fields))
            }
            Item::Enum(it) => {
                let members = it.variants.iter().enumerate().map(|(n, variant)| {
                    let fields = fields(&variant.fields).join(", ");
                    format!("variant {n} {}({fields})", variant.ident).replace("()", "")
                });
                (it.ident.to_string(), members.collect(), serde_options(&it.attrs))
            }
            Item::Type(it) => {
                (it.ident.to_string(), vec![format!("field 0 {}", text(&it.ty))], String::new())
            }
            Item::Macro(it) if it.mac.path.is_ident("book") => {
                ("book".into(), prefixes(&text(&it.mac.tokens)), String::new())
            }
            _ => continue,
        };
        let words = members.join(" ") + " " + &more;
        let definition = all.entry(format!("{module}::{name}")).or_default();
        definition.mentions.extend(type_names(&words));
        definition.members.extend(members);
        definition.imports.extend(imports.clone());
    }
}

/// A variant's own name follows its number, and is no type's.
fn type_names(text: &str) -> Vec<String> {
    let words: Vec<_> = text.split(|it: char| !it.is_alphanumeric()).collect();
    let is_type = |&at: &usize| {
        words[at].starts_with(char::is_uppercase) && (at < 2 || words[at - 2] != "variant")
    };
    (0..words.len()).filter(is_type).map(|at| words[at].into()).collect()
}

/// Reads entries such as `b'Q' QueuedKey => Queued: send.to,`.
fn prefixes(table: &str) -> Vec<String> {
    let entry = |entry: &str| {
        let (prefix, rest) = entry.split_once('\'').unwrap();
        let types = rest.split(',').next().unwrap().split(": ").next().unwrap();
        format!("prefix {prefix} {}", types.trim())
    };
    let mut entries: Vec<_> = table.split(" b'").skip(1).map(entry).collect();
    entries.sort();
    entries
}

fn fields(fields: &Fields) -> Vec<String> {
    let describe = |field: &Field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{name}{}{}", text(&field.ty), serde_options(&field.attrs))
    };
    fields.iter().map(describe).filter(|it| !it.ends_with("serde(skip)")).collect()
}

fn serde_options(attributes: &[Attribute]) -> String {
    let options = attributes.iter().filter(|it| it.path().is_ident("serde"));
    options.map(|it| format!(" {}", text(&it.meta))).collect()
}

fn flatten(tree: &UseTree, mut path: Vec<String>, paths: &mut Vec<Vec<String>>) {
    match tree {
        UseTree::Path(it) => {
            path.push(it.ident.to_string());
            flatten(&it.tree, path, paths);
        }
        UseTree::Name(it) => paths.push([path, vec![it.ident.to_string()]].concat()),
        UseTree::Group(it) => it.items.iter().for_each(|it| flatten(it, path.clone(), paths)),
        UseTree::Rename(_) | UseTree::Glob(_) => {}
    }
}

fn text(tokens: &impl ToTokens) -> String {
    let spaced = [" :: ", " < ", " >", " ,", " ;", " (", " :"];
    let text = tokens.to_token_stream().to_string();
    spaced.iter().fold(text, |text, it| text.replace(it, it.trim()))
}
