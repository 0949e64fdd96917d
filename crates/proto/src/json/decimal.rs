//! A JSON number, exactly. No float is made of it, as two amounts may share the nearest one.

/// Every spelling of a number, such as `5` and `5.0`, gives the same one.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Decimal {
    pub is_negative: bool,
    /// With no zero at either end, so zero has none.
    pub digits: String,
    /// The power of ten of the last of them.
    pub power: i128,
}

impl Decimal {
    /// Takes a JSON value, and gives `None` unless that is a number.
    pub fn of(json: &str) -> Option<Self> {
        let (is_negative, text) = json.strip_prefix('-').map_or((false, json), |it| (true, it));
        text.bytes().next().filter(u8::is_ascii_digit)?;
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        let digits = digits.trim_end_matches('0');
        let power =
            i128::from(exponent.parse::<i64>().ok()?) + whole.len() as i128 - digits.len() as i128;
        Some(match digits.trim_start_matches('0') {
            "" => Self::default(),
            significant => Self { is_negative, digits: significant.into(), power },
        })
    }
}
