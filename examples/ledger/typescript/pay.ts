// Paying several accounts at once, all or nothing, and a purchase that borrows no entity.

import { Key, decline, entity } from '@twinrun/sdk';
import { z } from 'zod';

import { Amount, Balance, Change, type Cx, account, post, refusalOf } from './account';
import { type Leg, Split, credit, sum, totalOf } from './transfer';

/** The key of the fee account that keeps what a merchant could not take. */
const UNCLAIMED = 'unclaimed';

/** The payer is debited the amount and the fee. */
const Purchase = z.strictObject({ amount: Amount, fee: Amount, fee_account: Key, merchant: Key });

/** It cannot close or fill up, so it never has a reason to decline a fee. */
const fees = entity('fees', z.object({ balance: z.bigint().default(0n) }));

const collect = fees.posting('collect', { input: Change }, async (cx, fee) => {
  (await cx.state()).balance += fee.amount;
  cx.emit(fee);
});

async function debitAndCall(cx: Cx, debit: bigint, legs: Leg[]) {
  let balance = await post(cx, -debit);
  // A handler cannot call its own entity, so it credits those legs itself.
  const own = cx.key;
  for (const leg of legs.filter(({ to }) => to === own)) balance = await post(cx, leg.amount);
  await Promise.all(legs.filter(({ to }) => to !== own).map(({ to, amount }) => cx.call(to, credit, { amount })));
  return balance;
}

account.public('pay', { input: Split, result: Balance }, (cx, { legs }) => debitAndCall(cx, totalOf(legs, 64), legs));

account.public('purchase', { input: Purchase, result: Balance }, async (cx, { merchant, amount, fee_account, fee }) => {
  const balance = await debitAndCall(cx, sum([amount, fee]), [{ to: merchant, amount }]);
  cx.post(fee_account, collect, { amount: fee });
  return balance;
});

/** Has the key of its merchant's account. A merchant that was never closed has no such entity. */
const merchantStatus = entity('merchant_status', z.strictObject({ closed: z.boolean().default(false) }), { shared: true });

merchantStatus.public('set_status', { input: z.strictObject({ closed: z.boolean() }) }, async (cx, { closed }) => {
  (await cx.state()).closed = closed;
});

/** A posting cannot be declined, so what a merchant cannot take goes on to an account that always does. */
const takeSale = account.posting('take_sale', { input: Change }, async (cx, sale) => {
  const reason = refusalOf(await cx.state(), sale.amount);
  if (reason) {
    cx.emit({ reason, unclaimed: sale.amount });
    cx.post(UNCLAIMED, collect, sale);
  } else {
    await post(cx, sale.amount);
  }
});

account.public('checkout', { input: Purchase, result: Balance }, async (cx, { merchant, amount, fee_account, fee }) => {
  if ((await cx.shared(merchantStatus, merchant)).closed) decline('account_closed');
  const balance = await post(cx, -sum([amount, fee]));
  cx.post(merchant, takeSale, { amount });
  cx.post(fee_account, collect, { amount: fee });
  return balance;
});
