//! Takes JSON text apart by one level, and puts it together again. Numbers keep their digits.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::Number;
use serde_json::value::RawValue;

use super::Loss;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Object,
    Array,
}

#[derive(Clone)]
pub(super) struct Member<'a> {
    /// Empty for an element of an array.
    pub key: String,
    pub text: Cow<'a, str>,
}

/// An object, whose members are sorted by key, or an array.
#[derive(Clone)]
pub(super) struct Parts<'a> {
    pub kind: Kind,
    pub members: Vec<Member<'a>>,
}

impl<'a> Parts<'a> {
    /// Gives `None` for a scalar.
    pub fn of(text: &'a str) -> Result<Option<Self>, Loss> {
        let member = |key, value: &'a RawValue| Member { key, text: value.get().into() };
        Ok(match text.as_bytes().first() {
            Some(b'{') => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
                let members = members.into_iter().map(|(key, value)| member(key, value)).collect();
                Some(Self { kind: Kind::Object, members })
            }
            Some(b'[') => {
                let elements: Vec<&RawValue> = serde_json::from_str(text)?;
                let members = elements.into_iter().map(|it| member(String::new(), it)).collect();
                Some(Self { kind: Kind::Array, members })
            }
            _ => None,
        })
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        let index = self.members.binary_search_by(|member| member.key.as_str().cmp(key)).ok()?;
        Some(&self.members[index].text)
    }

    /// A member's step in a path, such as `.balance` or `[3]`.
    pub fn step(&self, index: usize) -> String {
        match self.kind {
            Kind::Object => format!(".{}", self.members[index].key),
            Kind::Array => format!("[{index}]"),
        }
    }

    pub fn to_owned_text(&self) -> Parts<'static> {
        let own = |it: &Member| Member { key: it.key.clone(), text: it.text.to_string().into() };
        Parts { kind: self.kind, members: self.members.iter().map(own).collect() }
    }

    /// The same kind of container, with only this member.
    pub fn only(&self, index: usize) -> Self {
        Self { kind: self.kind, members: vec![self.members[index].clone()] }
    }

    /// The text before and after the value of one member.
    pub fn around(&self, index: usize) -> (String, String) {
        let (open, close) = if self.kind == Kind::Object { ('{', '}') } else { ('[', ']') };
        let label = |member: &Member| match self.kind {
            Kind::Object => format!("{}:", serde_json::Value::from(&*member.key)),
            Kind::Array => String::new(),
        };
        let (mut before, mut after) = (String::from(open), String::new());
        for member in &self.members[..index] {
            before.extend([&label(member), &*member.text, ","]);
        }
        before.push_str(&label(&self.members[index]));
        for member in &self.members[index + 1..] {
            after.extend([",", &label(member), &*member.text]);
        }
        after.push(close);
        (before, after)
    }

    /// There must be at least one member.
    pub fn text(&self) -> String {
        let (before, after) = self.around(0);
        [&before, &*self.members[0].text, &after].concat()
    }
}

/// The same text, with the elements of each array in the order of their own text.
pub(super) fn with_sorted_arrays(text: &str) -> Result<String, Loss> {
    let Some(mut parts) = Parts::of(text)?.filter(|it| !it.members.is_empty()) else {
        return Ok(text.into());
    };
    for member in &mut parts.members {
        member.text = with_sorted_arrays(&member.text)?.into();
    }
    if parts.kind == Kind::Array {
        parts.members.sort_unstable_by(|a, b| a.text.cmp(&b.text));
    }
    Ok(parts.text())
}

pub(super) fn is_number(text: &str) -> bool {
    text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

fn is_integer(text: &str) -> bool {
    is_number(text) && !text.contains(['.', 'e', 'E'])
}

/// Whether two spellings, such as `5` and `5.0`, are exactly one number. No float is made of them,
/// as two amounts may share the nearest one.
pub(super) fn is_same_number(a: &str, b: &str) -> bool {
    decimal(a).is_some_and(|a| Some(a) == decimal(b))
}

/// A JSON number's sign with its significant digits, and the power of ten of the last.
fn decimal(text: &str) -> Option<(String, i128)> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (sign, mantissa) = mantissa.split_at(usize::from(mantissa.starts_with('-')));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let digits = digits.trim_end_matches('0');
    let power =
        i128::from(exponent.parse::<i64>().ok()?) + whole.len() as i128 - digits.len() as i128;
    Some(match digits.trim_start_matches('0') {
        "" => Default::default(),
        significant => ([sign, significant].concat(), power),
    })
}

/// The first number in this text that a `serde_json::Value` would round, or turn into a float.
pub(crate) fn rounded_by_value(text: &str, path: &str) -> Option<Loss> {
    let Some(parts) = Parts::of(text).ok()? else {
        if !is_number(text) || text.parse::<u64>().is_ok() || text.parse::<i64>().is_ok() {
            return None;
        } else if is_integer(text) {
            return Some(Loss::at(path, "has more than 64 bits"));
        }
        let is_held = text.parse::<Number>().is_ok_and(|it| is_same_number(text, &it.to_string()));
        return (!is_held).then(|| Loss::at(path, "has more digits than a float holds"));
    };
    (parts.members.iter().enumerate())
        .find_map(|(index, it)| rounded_by_value(&it.text, &format!("{path}{}", parts.step(index))))
}
