# A stray comma in a settlement file refunded a paid payout

A model that tested the command line found it. Under the header `key,amount,performed,note`, the row `KEY,100,0,true,` was read as not performed.

Surplus cells were refused only if they held something, and the one that a stray comma pushes out is the note, which is often empty. Any row that is longer than the header is now refused.

A later tester showed the mirror image: under `key,reference,performed,fee`, a row that had lost its empty reference was refunded, as its fee was 0. A short row is now refused too, unless the header has only the
key, the decision and a final note.

A file whose rows are padded beyond its header, or cut short of it, must be mended. A row that both has a stray comma and leaves its last cell out still cannot be told from a sound one.

Test: `a_doubtful_row_is_named_and_never_guessed` in `crates/twinrun/src/remote/settlements.rs`.

## One rule

The exception for a final note is gone, so every row has exactly the header's cells. In a file whose author leaves notes out, the sound rows now refuse the file, and with it the row that has a stray comma.
A file whose only short row is also the one with the stray comma is well formed, and no reader can tell.
