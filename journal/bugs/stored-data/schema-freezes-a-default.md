# Generated Python types sent a default that was out of date

**Found by** a model that tested the system, as a lead.

**How it showed.** An input's field had `#[serde(default = "today")]`. Its schema gave that day's value as the default, and a type that was generated from the schema sent it in every call that left the field out.

**Cause.** The schema's generator calls the function once, when a worker starts. Nothing tells such a function from a constant.

**Fix.** An input's schema has no defaults. The field stays optional, the generated type leaves it out, and the handler fills it in.

**Cost.** The OpenAPI document no longer shows the defaults of inputs. Types that were generated before keep the bug until they are generated again.

**Test.** `an_input_offers_no_default_that_the_handler_computes` in `crates/handler/src/schemas.rs`.
