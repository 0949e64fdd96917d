//! The rates of exchange. They are shared data, so a payment reads them with no commit and no round trip.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, Error, Result, State};

/// The key of the one table.
pub(crate) const TABLE: &str = "main";
const HOME_CURRENCY: &str = "EUR";
const PAR: u64 = 1_000_000;

#[derive(Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rates {
    /// What a million minor units of each currency cost in the home currency.
    millionths: BTreeMap<String, NonZeroU64>,
}

impl State for Rates {
    const TYPE: &'static str = "rates";
    const SHARED: bool = true;
}

impl Rates {
    pub fn of(&self, currency: &str) -> Option<u64> {
        let foreign = || self.millionths.get(currency).map(|rate| rate.get());
        if currency == HOME_CURRENCY { Some(PAR) } else { foreign() }
    }
}

/// Rounds up. `None` if the result is too large.
pub(crate) fn convert(amount: u64, rate: u64) -> Option<u64> {
    (u128::from(amount) * u128::from(rate)).div_ceil(PAR.into()).try_into().ok()
}

pub(crate) async fn set_rates(cx: Context<Rates>, rates: Rates) -> Result<()> {
    if cx.key() != TABLE {
        return Err(Error::bad_request(format_args!("payments read only rates/{TABLE}")));
    }
    *cx.state().await = rates;
    Ok(())
}
