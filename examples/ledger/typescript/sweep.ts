// Getting money out of a deleted account. Such an account takes no call and no send, but it does take a posting.

import { Declined, Key, decline } from '@twinrun/sdk';
import { z } from 'zod';

import { account, post, refusalOf } from './account';
import { sendCredit } from './transfer';

/** A call of this is declined only on a deleted account, or on the caller's own. */
const probe = account.internal('probe', { input: z.null() }, () => undefined);

const surrender = account.posting('surrender', { input: Key }, async (cx, to) => {
  const state = await cx.state();
  const amount = state.balance;
  if (amount === 0n || refusalOf(state, -amount)) return;
  await post(cx, -amount);
  sendCredit(cx, to, amount);
});

account.public('sweep', { input: z.strictObject({ from: Key }) }, async (cx, { from }) => {
  const isDeleted = from !== cx.key && (await cx.call(from, probe, null).catch((error: unknown) => error)) instanceof Declined;
  if (!isDeleted) decline('not_deleted');
  cx.post(from, surrender, cx.key);
});
