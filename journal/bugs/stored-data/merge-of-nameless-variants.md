# A conversion merges variants that have no name in the text

**Open.** A model that tested the system found it.

**How it showed.** A new build's `From` merged an untagged enum's `Debit { debit }` into `Credit { credit }`. It stored `{"credit":400}` for `{"debit":400}`, and answered 200. Another made `None` of `Some(Court)`.

**Cause.** The check sees only what text comes out for what text goes in. An untagged variant and `None` have neither a name nor a number that [the search](merge-escapes-the-search.md) could try.

**What was considered.** None of these was built, as each refuses builds that must pass.

- Refusing a new key that gives the same result as the stored one, but is no alias. A conversion that moves a field, or upgrades an untagged `Old { sum }` to `New { amount }`, maps texts in exactly the way that the merge does.
- Refusing that only in an untagged enum, which serde's error reveals. The upgrade above is the usual reason to have one.
- Refusing a variant that becomes `null` when a stored `null` gives the same. A conversion from an enum's `Nothing` to an `Option` does just that, as it must read what it writes.

Only the author knows whether the two forms meant the same. A cure would have to ask for a `migrate` for every such conversion.

**Tests.** `known_issue_a_conversion_does_not_merge_the_variants_of_an_untagged_enum` and `known_issue_a_conversion_does_not_merge_a_variant_with_none`, in `testing/handlers/tests/lossless.rs`, are expected to fail.

Closed in 0.5 by [the rule of containment](../../design/containment.md).
