//! Cargo keeps import cycles out from between the crates. This keeps them out from within the two
//! largest: no module at the top of either may depend on itself by way of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use syn::visit::{self, Visit};
use syn::{Attribute, ItemMod, ItemUse, UseTree};

/// From the root of the crate.
type ModulePath = Vec<String>;

#[test]
fn the_modules_of_the_keeper_and_of_the_shard_form_no_cycle() {
    for name in ["keeper", "shard"] {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
        let cycles = cycles(&|file| fs::read_to_string(source.join(file)).ok());
        assert!(cycles.is_empty(), "these modules of {name} import each other: {cycles:?}");
    }
}

#[test]
fn a_cycle_is_found_however_it_is_spelled() {
    for (b, is_cycle) in [
        ("use crate::a::A;", true),
        ("use super::{a::inner::Inner, c};", true),
        ("struct B(crate::A);", true),
        ("use crate::c::C;", false),
        ("#[cfg(test)] mod tests { use crate::A; }", false),
    ] {
        let files = BTreeMap::from([
            ("lib.rs", "mod a; mod b; mod c; pub use a::A;"),
            ("a/mod.rs", "mod inner;"),
            ("a/inner.rs", "use crate::b::B;"),
            ("b.rs", b),
            ("c.rs", ""),
        ]);
        let expected = is_cycle.then(|| BTreeSet::from(["a".to_owned(), "b".to_owned()]));
        let found = cycles(&|file| files.get(file).map(|text| text.to_string()));
        assert_eq!(found, Vec::from_iter(expected), "{b}");
    }
}

fn cycles(read: &dyn Fn(&str) -> Option<String>) -> Vec<BTreeSet<String>> {
    let mut imports = Imports { read, module: Vec::new(), modules: BTreeSet::new(), paths: vec![] };
    imports.visit_text(&read("lib.rs").expect("the crate has a root"));
    let graph = DiGraphMap::<&str, ()>::from_edges(imports.between_top_modules());
    let cycles = tarjan_scc(&graph).into_iter().filter(|modules| modules.len() > 1);
    cycles.map(|modules| modules.into_iter().map(String::from).collect()).collect()
}

struct Imports<'a> {
    read: &'a dyn Fn(&str) -> Option<String>,
    /// The one that is being visited.
    module: ModulePath,
    modules: BTreeSet<ModulePath>,
    /// Each path that a module names, as it is from the root.
    paths: Vec<(ModulePath, ModulePath)>,
}

impl Imports<'_> {
    /// A module's dependencies include those of all the modules inside it.
    fn between_top_modules(&self) -> impl Iterator<Item = (&str, &str)> {
        self.paths.iter().filter_map(|(from, to)| Some((&**from.first()?, self.module_of(to)?)))
    }

    /// Sees through a name that the root has imported.
    fn module_of(&self, path: &[String]) -> Option<&str> {
        let name = path.first()?;
        let imported = self.paths.iter().find(|(by, it)| by.is_empty() && it.last() == Some(name));
        let mut candidates = [Some(name), imported.map(|(_, it)| &it[0])].into_iter().flatten();
        candidates.find_map(|it| self.modules.get(std::slice::from_ref(it))).map(|it| &*it[0])
    }

    fn visit_text(&mut self, text: &str) {
        self.visit_file(&syn::parse_file(text).expect("it compiles"));
    }

    fn note(&mut self, segments: &[String]) {
        let mut path = self.module.clone();
        for segment in segments {
            match segment.as_str() {
                "crate" => path.clear(),
                "super" => _ = path.pop(),
                "self" => {}
                _ => path.push(segment.clone()),
            }
        }
        self.paths.push((self.module.clone(), path));
    }

    fn note_tree(&mut self, prefix: &[String], tree: &UseTree) {
        let with = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(it) => self.note_tree(&with(&it.ident), &it.tree),
            UseTree::Name(it) => self.note(&with(&it.ident)),
            UseTree::Rename(it) => self.note(&with(&it.ident)),
            UseTree::Glob(_) => self.note(prefix),
            UseTree::Group(it) => it.items.iter().for_each(|tree| self.note_tree(prefix, tree)),
        }
    }
}

impl<'ast> Visit<'ast> for Imports<'_> {
    fn visit_item_mod(&mut self, item: &'ast ItemMod) {
        if item.attrs.iter().any(is_for_tests) {
            return;
        }
        self.module.push(item.ident.to_string());
        self.modules.insert(self.module.clone());
        if item.content.is_none() {
            let stem = self.module.join("/");
            let text = [".rs", "/mod.rs"].iter().find_map(|end| (self.read)(&(stem.clone() + end)));
            self.visit_text(&text.expect("each module has a file"));
        }
        visit::visit_item_mod(self, item);
        self.module.pop();
    }

    fn visit_item_use(&mut self, item: &'ast ItemUse) {
        self.note_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &'ast syn::Path) {
        if path.segments.len() > 1 {
            self.note(&path.segments.iter().map(|it| it.ident.to_string()).collect::<Vec<_>>());
        }
        visit::visit_path(self, path);
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    attribute.path().is_ident("cfg")
        && attribute.parse_args().is_ok_and(|it: syn::Ident| it == "test")
}
