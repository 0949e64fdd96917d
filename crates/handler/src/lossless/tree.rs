//! A summary that keeps every part, so that a message can name a field.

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
        let index = || format!("[{}]", self.parts.len());
        let (step, place) = match place {
            Place::Inside => (String::new(), Place::Inside),
            Place::Element => (index(), Place::Element),
            Place::Position => (index(), Place::Position),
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
    fn sorted_parts(&self) -> std::collections::BTreeMap<&str, &Self> {
        self.parts.iter().map(|(step, part)| (&**step, part)).collect()
    }

    /// The first place at which this value differs from what it read back as.
    pub fn difference(&self, read: &Self, path: &str) -> Loss {
        if self.label != read.label {
            return Loss::at(
                path,
                format_args!("is {}, and reads back as {}", self.label, read.label),
            );
        }
        let (ours, mut theirs) = (self.sorted_parts(), read.sorted_parts());
        for (step, part) in ours {
            let path = format!("{path}{step}");
            match theirs.remove(step) {
                None => return Loss::at(&path, "is missing when it is read back"),
                Some(read) if read.fingerprint != part.fingerprint => {
                    return part.difference(read, &path);
                }
                Some(_) => {}
            }
        }
        match theirs.pop_first() {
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
