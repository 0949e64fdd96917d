//! Cargo keeps import cycles out from between crates. This finds them within one.
//!
//! The modules that share a parent must have an order in which each uses only those before it. A
//! module stands for all the modules inside it too. It may use the items of the modules around it,
//! as it must where the methods of one type fill several files. Modules for tests are left out.

mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

use crate::names::Names;

/// Modules with one parent, each of which depends on all the others.
pub struct Cycle {
    pub modules: BTreeSet<String>,
    /// What the modules in them name of each other.
    uses: BTreeMap<String, BTreeSet<String>>,
}

/// `read` gives the text of a file, by its path under the crate's `src`.
pub fn cycles(read: &dyn Fn(&str) -> Option<String>) -> Vec<Cycle> {
    let names = Names::of_crate(read);
    let mut between_siblings = BTreeMap::<_, Vec<_>>::new();
    for (user, used) in names.uses() {
        let Some(fork) = user.iter().zip(&used).position(|(a, b)| a != b) else { continue };
        if names.is_module(&used[..=fork]) {
            let siblings = (user[..=fork].join("::"), used[..=fork].join("::"));
            between_siblings.entry(siblings).or_default().push((user.join("::"), used.join("::")));
        }
    }
    let graph = DiGraphMap::<_, ()>::from_edges(between_siblings.keys().map(|(a, b)| (a, b)));
    let cycle_of = |modules: Vec<&String>| {
        let mut uses = BTreeMap::<_, BTreeSet<_>>::new();
        for ((from, to), named) in &between_siblings {
            if modules.contains(&from) && modules.contains(&to) {
                for (user, used) in named.iter().cloned() {
                    uses.entry(user).or_default().insert(used);
                }
            }
        }
        Cycle { modules: modules.into_iter().cloned().collect(), uses }
    };
    tarjan_scc(&graph).into_iter().filter(|modules| modules.len() > 1).map(cycle_of).collect()
}

impl fmt::Display for Cycle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |names: &BTreeSet<String>| Vec::from_iter(names.iter().cloned()).join(", ");
        writeln!(f, "{} import each other:", list(&self.modules))?;
        self.uses.iter().try_for_each(|(user, used)| writeln!(f, "  {user} uses {}", list(used)))
    }
}
