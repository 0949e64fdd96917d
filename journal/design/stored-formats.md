# A list of what releases have stored, and one way to add fields

Postcard stores a variant as its position and fields with no names, so a clean merge can change what stored data means. The recorded logs and fixtures catch that only for variants that they happen to hold.

## The list

| Option | Verdict |
| --- | --- |
| `serde-reflection` | Not tried. Several stored types are private, share a name such as `Origin` or `Header`, or validate what they decode, and a tracer needs help with each. |
| Golden bytes for each variant | One value to write by hand for each, and a new type is forgotten in silence. |
| Read the source with `syn`, from 30 roots and the table of row prefixes | Chosen. It finds about 830 variants, fields and prefixes in 0.4 s. |

The list is brought up to date at a release, and not with each change, so that branches which append do not conflict in it. It does not see a hand-written encoding or a type's own
`#[serde]` attributes, which the recorded logs must catch.

## Fields

Rows had gained fields in three ways, and a parked send's mark was parsed from its reason. On its first day the list found a fourth and a fifth, one of which took any decoding error for an absent field.
`Extras` is nothing when empty, and otherwise a marker byte and a list. Only reading that one byte may fail in silence, and it can fail only at the row's end.

Whether a bounce needs a mark now follows from the send, which has a bounce handler and is parked for good, so a mark that cannot be read refuses the bounce. Rows of release 0.4 still have
theirs only in the reason. Moving the mark showed that `note.contains("m81")` also held for `m812`, so it must now be a whole word.
