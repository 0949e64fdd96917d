//! A summary that keeps every part, so that a message can name a field.

use std::collections::BTreeSet;

use super::Loss;
use super::fingerprint::Fingerprint;
use super::model::{Node, Place, Summary};

pub(super) struct Tree {
    fingerprint: Fingerprint,
    /// The node without its parts, as a message shows it.
    label: String,
    /// The name of the struct or the enum, if it is one.
    type_name: Option<&'static str>,
    /// Each with its step of a path, such as `.balance` or `[3]`.
    parts: Vec<(String, Tree)>,
    kind: Kind,
    /// Stands for a variant that the label does not show.
    variant: Option<u64>,
}

enum Kind {
    /// Text is its own step in a path, when it is a map's key.
    Text(String),
    Number(String),
    WideNumber(String),
    MapWithNumericKeys,
    Other,
}

impl Summary for Tree {
    fn new(node: Node) -> Self {
        let integer = |value: String, sign, bits| {
            let label = format!("{value}{sign}{bits}");
            (label, if bits == 128 { Kind::WideNumber(value) } else { Kind::Number(value) })
        };
        let other = |label: &str| (label.to_owned(), Kind::Other);
        let (label, kind) = match node {
            Node::Bool(value) => (value.to_string(), Kind::Number(value.to_string())),
            Node::Unsigned { bits, value } => integer(value.to_string(), 'u', bits),
            Node::Signed { bits, value } => integer(value.to_string(), 'i', bits),
            Node::Float(value) => (format!("{value:?}"), Kind::Number(value.to_string())),
            Node::Text(text) => (format!("\"{text:.64}\""), Kind::Text(text.into())),
            Node::Bytes(bytes) => other(&format!("{} bytes", bytes.len())),
            Node::Unit => other("()"),
            Node::None => other("None"),
            Node::Some => other("Some(..)"),
            Node::Skipped => other("a value that is not written"),
            Node::Sequence => other("a sequence"),
            Node::Tuple => other("a tuple"),
            Node::Map => other("a map"),
            Node::Struct(name) => other(name),
            Node::Variant { of, name, .. } => (format!("{of}::{name}"), Kind::Text(name.into())),
        };
        let type_name = match node {
            Node::Struct(name) | Node::Variant { of: name, .. } => Some(name),
            _ => None,
        };
        let fingerprint = Fingerprint::new(node);
        Self { fingerprint, label, type_name, parts: Vec::new(), kind, variant: None }
    }

    fn add(&mut self, place: Place<Self>, part: Self) {
        let (step, place) = match place {
            Place::Inside => (String::new(), Place::Inside),
            // A set or a heap may read back in another order, and nothing here tells it from a list.
            Place::Element => ("[..]".into(), Place::Element),
            Place::Position => (format!("[{}]", self.parts.len()), Place::Position),
            Place::Field(name) => (format!(".{name}"), Place::Field(name)),
            Place::Key(key) => (format!(".{}", self.note_key(&key)), Place::Key(key.fingerprint)),
        };
        self.fingerprint.add(place, part.fingerprint);
        self.parts.push((step, part));
    }

    fn add_variant(&mut self, variant: u64) {
        self.fingerprint.add_variant(variant);
        self.variant = Some(variant);
    }
}

impl Tree {
    /// Gives a key's step in a path, and remembers whether it was a number.
    fn note_key<'a>(&mut self, key: &'a Self) -> &'a str {
        match (&key.kind, &*key.parts) {
            (Kind::Text(text), _) => text,
            (Kind::Number(number) | Kind::WideNumber(number), _) => {
                self.kind = Kind::MapWithNumericKeys;
                number
            }
            (_, [(_, inner)]) => self.note_key(inner),
            _ => &key.label,
        }
    }

    /// Every copy must name the same field, whatever the order of its `HashMap`s.
    fn sorted_parts(&self) -> Vec<(&str, &Self)> {
        let mut parts: Vec<_> = self.parts.iter().map(|(step, part)| (&**step, part)).collect();
        parts.sort_by_key(|(step, part)| (*step, part.fingerprint));
        parts
    }

    /// Its sorted parts, but for those that the other has too.
    fn parts_beyond(&self, other: &Self) -> Vec<(&str, &Self)> {
        let others = other.sorted_parts().into_iter().map(|(step, it)| (step, it.fingerprint));
        let (mut others, mut parts) = (others.peekable(), self.sorted_parts());
        parts.retain(|(step, part)| {
            let ours = (*step, part.fingerprint);
            while others.next_if(|it| *it < ours).is_some() {}
            others.next_if(|it| *it == ours).is_none()
        });
        parts
    }

    /// Which of these it has most likely become. All elements of a sequence have the same step.
    fn likest<'a>(&self, candidates: &[&'a Self]) -> Option<&'a Self> {
        if let [only] = candidates {
            return Some(only);
        }
        let own = self.contents();
        candidates.iter().copied().max_by_key(|it| it.contents().intersection(&own).count())
    }

    /// Its parts at every depth.
    fn contents(&self) -> BTreeSet<(&str, Fingerprint)> {
        let (mut contents, mut unvisited) = (BTreeSet::new(), Vec::from_iter(&self.parts));
        while let Some((step, part)) = unvisited.pop() {
            contents.insert((&**step, part.fingerprint));
            unvisited.extend(&part.parts);
        }
        contents
    }

    /// The first place at which this value differs from what it read back as.
    pub fn difference(&self, read: &Self, path: &str) -> Loss {
        if self.label != read.label {
            return Loss::at(
                path,
                format_args!("is {}, and reads back as {}", self.label, read.label),
            );
        }
        let theirs = read.parts_beyond(self);
        if let Some((step, part)) = self.parts_beyond(read).first() {
            let path = format!("{path}{step}");
            let in_its_place = theirs.iter().filter(|it| it.0 == *step).map(|it| it.1);
            return match part.likest(&Vec::from_iter(in_its_place)) {
                None => Loss::at(&path, "is missing when it is read back"),
                Some(read) => part.difference(read, &path),
            };
        }
        match theirs.first() {
            Some((step, _)) => {
                Loss::at(&format!("{path}{step}"), "appears only when it is read back")
            }
            None if self.variant != read.variant => Loss::at(
                path,
                "reads back as another variant, which is written in the same way; give its enum a tag",
            ),
            None => Loss::at(path, "reads back as another value"),
        }
    }

    /// The first part that serde could not decode if it had to buffer it.
    pub fn unbufferable(&self, path: &str) -> Option<Loss> {
        match self.kind {
            Kind::WideNumber(_) => Some(Loss::at(path, "is a 128-bit integer")),
            Kind::MapWithNumericKeys => {
                let (key, _) = self.sorted_parts().into_iter().find(|(step, _)| {
                    step[1..].parse::<f64>().is_ok() || step[1..].parse::<bool>().is_ok()
                })?;
                Some(Loss::at(&format!("{path}{key}"), "has a key that is not a string"))
            }
            _ => (self.sorted_parts().into_iter())
                .find_map(|(step, part)| part.unbufferable(&format!("{path}{step}"))),
        }
    }

    /// Calls `visit` with the path and the field names of each struct or variant of this type.
    pub fn each_of_type(&self, name: &str, path: &str, visit: &mut impl FnMut(&str, Vec<&str>)) {
        if self.type_name == Some(name) {
            visit(path, self.parts.iter().filter_map(|(step, _)| step.strip_prefix('.')).collect());
        }
        for (step, part) in self.sorted_parts() {
            part.each_of_type(name, &format!("{path}{step}"), visit);
        }
    }
}
