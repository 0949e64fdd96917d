//! Reads a crate's source for the paths that each module names, and traces them to their origin.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Spacing, TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Ident, Item, ItemMod, ItemUse, UseTree, Visibility};

pub(crate) type Path = Vec<String>;

#[derive(Default)]
struct Module {
    /// As they are written.
    paths: BTreeSet<Path>,
    /// What each name that a `use` brings in stands for.
    imports: BTreeMap<String, Path>,
    globs: Vec<Path>,
    /// What a glob takes from it.
    exports: BTreeSet<String>,
}

pub(crate) struct Names<'a> {
    read: &'a dyn Fn(&str) -> Option<String>,
    modules: BTreeMap<Path, Module>,
    visiting: Path,
}

impl<'a> Names<'a> {
    pub(crate) fn of_crate(read: &'a dyn Fn(&str) -> Option<String>) -> Self {
        let modules = BTreeMap::from([(Path::new(), Module::default())]);
        let mut names = Names { read, modules, visiting: Path::new() };
        names.visit_text(&read("lib.rs").expect("the crate has a lib.rs"));
        names
    }

    pub(crate) fn is_module(&self, path: &[String]) -> bool {
        self.modules.contains_key(path)
    }

    /// Each module, with each module or item of the crate that it names. What it takes from a
    /// re-export is given twice: as it is written, and where it is defined.
    pub(crate) fn uses(&self) -> impl Iterator<Item = (&Path, Path)> {
        self.modules.iter().flat_map(move |(user, module)| {
            let paths = module.paths.iter().chain(&module.globs);
            let used = paths.flat_map(move |it| [Some(from_root(user, it)), self.origin(user, it)]);
            used.flatten().map(move |used| (user, used))
        })
    }

    /// Where the thing is defined, however often it was imported on the way, unless that is in
    /// another crate.
    fn origin(&self, user: &[String], path: &[String]) -> Option<Path> {
        let mut at = user.to_vec();
        for (index, segment) in path.iter().enumerate() {
            let Some(module) = self.modules.get(&at) else { break };
            let inner = from_root(&at, std::slice::from_ref(segment));
            match module.imports.get(segment) {
                _ if self.is_module(&inner) => at = inner,
                // As in `use anyhow::anyhow`.
                Some(import) if import[0] == *segment => return None,
                Some(import) => at = self.origin(&at, import)?,
                // If a glob brought it in, that glob counts as a use of its whole module.
                None if index == 0 => return None,
                None if module.exports.contains(segment) => at = inner,
                None => at = self.origin_by_glob(&at, segment).unwrap_or(inner),
            }
        }
        Some(at)
    }

    fn origin_by_glob(&self, user: &[String], name: &String) -> Option<Path> {
        let globs = &self.modules[user].globs;
        let has_it = |it: &Module| it.exports.contains(name);
        let mut sources = globs.iter().filter_map(|glob| self.origin(user, glob));
        let source = sources.find(|it| self.modules.get(it).is_some_and(has_it))?;
        self.origin(&source, &["self".to_owned(), name.clone()])
    }

    fn module(&mut self) -> &mut Module {
        self.modules.entry(self.visiting.clone()).or_default()
    }

    fn visit_text(&mut self, text: &str) {
        self.visit_file(&syn::parse_file(text).expect("the source is Rust"));
    }

    fn note_use(&mut self, prefix: &[String], tree: &UseTree, is_export: bool) {
        let with = |name: &Ident| match name == "self" {
            true => prefix.to_vec(),
            false => [prefix, &[name.to_string()]].concat(),
        };
        let (path, alias) = match tree {
            UseTree::Path(it) => return self.note_use(&with(&it.ident), &it.tree, is_export),
            UseTree::Group(it) => {
                return it.items.iter().for_each(|it| self.note_use(prefix, it, is_export));
            }
            UseTree::Glob(_) => return self.module().globs.push(prefix.to_vec()),
            UseTree::Name(it) => (with(&it.ident), None),
            UseTree::Rename(it) => (with(&it.ident), Some(it.rename.to_string())),
        };
        let name = alias.or(path.last().cloned()).expect("a `use` names something");
        self.module().paths.insert(path.clone());
        self.module().exports.extend(is_export.then(|| name.clone()));
        self.module().imports.insert(name, path);
    }

    /// A macro's arguments need not be Rust, so any words joined by `::` count as a path.
    fn note_tokens(&mut self, tokens: TokenStream) {
        let (mut paths, mut joined) = (Vec::<Path>::new(), false);
        for token in tokens {
            match token {
                TokenTree::Punct(it) if it.as_char() == ':' => {
                    joined |= it.spacing() == Spacing::Joint;
                    continue;
                }
                TokenTree::Ident(word) => match paths.last_mut().filter(|_| joined) {
                    Some(path) => path.push(word.to_string()),
                    None => paths.push(vec![word.to_string()]),
                },
                TokenTree::Group(it) => self.note_tokens(it.stream()),
                TokenTree::Punct(_) | TokenTree::Literal(_) => {}
            }
            joined = false;
        }
        self.module().paths.extend(paths.into_iter().filter(|it| it.len() > 1));
    }
}

impl<'ast> Visit<'ast> for Names<'_> {
    fn visit_item(&mut self, item: &'ast Item) {
        let name = match item {
            Item::Const(it) => Some(&it.ident),
            Item::Enum(it) => Some(&it.ident),
            Item::Fn(it) => Some(&it.sig.ident),
            Item::Static(it) => Some(&it.ident),
            Item::Struct(it) => Some(&it.ident),
            Item::Trait(it) => Some(&it.ident),
            Item::Type(it) => Some(&it.ident),
            _ => None,
        };
        self.module().exports.extend(name.map(Ident::to_string));
        visit::visit_item(self, item);
    }

    fn visit_item_mod(&mut self, item: &'ast ItemMod) {
        if item.attrs.iter().any(is_for_tests) {
            return;
        }
        self.visiting.push(item.ident.to_string());
        self.module();
        if item.content.is_none() {
            let stem = self.visiting.join("/");
            let text = [".rs", "/mod.rs"].iter().find_map(|end| (self.read)(&(stem.clone() + end)));
            self.visit_text(&text.unwrap_or_else(|| panic!("the module {stem} has no file")));
        }
        visit::visit_item_mod(self, item);
        self.visiting.pop();
    }

    fn visit_item_use(&mut self, item: &'ast ItemUse) {
        if !item.attrs.iter().any(is_for_tests) {
            self.note_use(&[], &item.tree, !matches!(item.vis, Visibility::Inherited));
        }
    }

    fn visit_path(&mut self, path: &'ast syn::Path) {
        if path.segments.len() > 1 {
            self.module()
                .paths
                .insert(path.segments.iter().map(|it| it.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &'ast syn::Macro) {
        self.note_tokens(call.tokens.clone());
        visit::visit_macro(self, call);
    }

    /// `pub(in crate::a)` does not use `a`.
    fn visit_visibility(&mut self, _: &'ast Visibility) {}
}

fn from_root(user: &[String], path: &[String]) -> Path {
    let mut whole = user.to_vec();
    for segment in path {
        match segment.as_str() {
            "crate" => whole.clear(),
            "super" => _ = whole.pop(),
            "self" => {}
            _ => whole.push(segment.clone()),
        }
    }
    whole
}

fn is_for_tests(attribute: &Attribute) -> bool {
    attribute.path().is_ident("cfg") && attribute.parse_args().is_ok_and(|it: Ident| it == "test")
}
