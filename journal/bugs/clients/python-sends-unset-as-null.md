# Generated Python types sent null for a field that was left out

**Found by** two models that tested the clients on real processes, with no fault.

**How it showed.** Renaming a card lifted its limit, as the handler took `"limit": null` for that order. A call that left out a `Vec` with `#[serde(default, skip_serializing_if)]` always got 400.

**Cause.** The manual's command gave every optional field the default `None`, so the types could not tell a field that is absent from one that is null.

**Fix.** The command has `--use-missing-sentinel`. Such a field is then `MISSING`, and pydantic leaves it out.

| Option | Why not |
| --- | --- |
| The client leaves out a `None` that was not set | A request that was saved as JSON and loaded again has every field set, so its repeat would get `KeyReused`. So would any repeat across the client's upgrade. |
| The client leaves out every `None` | No caller could lift the limit. |
| The schema gives a `Vec` the default `[]` | Serde's default may be another, and it does nothing for the limit. |

**Cost.** Types must be generated again, and need pydantic 2.12. Those that were generated before keep the bug, as the client cannot tell them from a model that means its `None`.

**Test.** `test_a_generated_model_sends_null_only_where_it_was_given`.

## What the first fix missed

A model that tested it found two gaps.

- `#[serde(default)]` without `skip_serializing_if` put `"default": null` in the schema, so the field was `None` and the limit was still lifted. Inputs' schemas now have no default that holds a `null`, at any depth.
  `an_input_offers_no_default_that_has_a_null` in `crates/handler/src/schemas.rs` failed without that.
- Pydantic 2.12 raises, before anything is sent, for an enum's variant that leaves a field out. The fault is pydantic's, and the manual's command now installs 2.13 or later.
