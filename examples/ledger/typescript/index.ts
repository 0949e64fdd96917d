// The example ledger in TypeScript. It has the Rust one's handlers, and stores the same JSON.
//
// To run it, copy these files into the `src` of a project from `twinrun new --lang ts`.

import './account';
import './authorize';
import './pay';
import './payout';
import './sweep';
import './transfer';
