# The wider search for merged variants refused sound aliases

**Found by** a model that tested [the wider search](merge-escapes-the-search.md) on the real system, before any release had it.

| How it showed | Cause | Fix | Test in `testing/handlers/tests/lossless.rs` |
| --- | --- | --- | --- |
| Behind serde's buffer, one alias or one default that is left out got 503 in a state of 500 KB. At 960 KB the check could pass the hang limit, and the call failed for good. | The search made 256 trials where it had made 16. Each decodes the whole value, and was charged to the main budget. | The trials after the 16th miss have 8 MiB of their own, and the search ends when that is spent. So have the trials that find out which places may share a search. | `a_large_value_behind_a_buffer_may_have_an_alias_or_leave_out_a_default` |
| A tree of 255 aliased nodes got 503 at 4 KB. | Each node has its own path, and so had its own long search. | The same. | `each_node_of_a_tree_behind_a_buffer_may_have_an_alias` |
| A tag `"1"` that became an alias got 503 behind a buffer. | It was taken for a parsed number, as a buffered tag also takes a plain one. | A text counts as parsed only if more zeros before its digits give the same result. | `an_alias_may_be_a_number` |
| A map's key `"19"` that became an alias got 503. | The plain number was tried as a key, which must be a text. | The same. | `the_alias_of_a_key_may_be_a_number` |
| After those fixes, a stored `"007"` became `"7"` with 200, if the new type took a number or a text of at most three digits. A second model found this row and the next. | The trial with more zeros was too long for the type, so the text passed for an alias. | One zero fewer is tried too. So is one more, as a third model showed that `"+7"` still became `"7"`. A fourth showed the same of `"+44"`, so a zero is also tried in the place of a plus sign. | `a_code_of_limited_length_keeps_its_zeros` |
| After them, a plain state with 25,000 aliased currencies got 503. | The trials that identify an enum used up their 8 MiB, so each later place had its own search. | The main budget pays for such a trial if it shows the type. | `an_alias_needs_no_migration_in_tens_of_thousands_of_entries` |

**Cost.** Behind a buffer, the search reaches 256 variants only in a value of up to about 30 KB, or at some 50 short places. Beyond that it ends after 16 misses, as it did before it was widened.
A merge that lies further off then passes, and an alias that does gets 503. A check may decode about 176 MiB in all. One alias in a state of 960 KB, two buffers deep, takes 37 decodings, where the narrow search took 25.
In an enum that is untagged or has `#[serde(other)]`, a variant that takes both `"07"` and `"7"` cannot be told from a parsed number, and gets 503 until the build has a `migrate`.
A list of aliased variants with content may hold about 34,700, where it could hold 39,900 before the last row's fix. The limits of five other shapes rose.
