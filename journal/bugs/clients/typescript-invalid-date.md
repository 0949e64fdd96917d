# TypeScript sent an invalid `Date` as null

**Found by** a model that read the client.

**How it showed.** `{ due: new Date('31/12/2030') }` was sent as `{"due":null}`, which a handler with an optional date takes for none.

**Cause.** An invalid `Date`'s `toJSON` gives null, and the client checked only what `toJSON` gave.

**Fix.** An object with a `toJSON` whose value is NaN throws a `RangeError`, and nothing is sent. It costs one `valueOf` for each such object.

**Test.** "an invalid Date is not sent as null" in `clients/typescript/test/answers.test.ts`.
