// Moving money between accounts: a debit, and a credit that is sent with it.

import { Key, badRequest, decline } from '@twinrun/sdk';
import { z } from 'zod';

import { Amount, Balance, Change, type Cx, MAX, account, post, reopen } from './account';

const Transfer = z.strictObject({ amount: Amount, to: Key });
export const Split = z.strictObject({ legs: z.array(Transfer) });
export type Leg = z.infer<typeof Transfer>;

export function sum(amounts: bigint[]): bigint {
  const total = amounts.reduce((sum, amount) => sum + amount);
  return total > MAX ? decline('overflow') : total;
}

export function totalOf(legs: Leg[], mostLegs: number): bigint {
  if (legs.length < 1 || legs.length > mostLegs) badRequest(`a split has 1 to ${mostLegs} legs`);
  return sum(legs.map((leg) => leg.amount));
}

export const credit = account.internal('credit', { input: Change, result: Balance }, (cx, { amount }) => post(cx, amount));

/** Takes back a credit that its receiver declined. If that overflows too, it is parked until it fits. */
const refund = account.bounce('refund', { input: Change }, async (cx, { input }) => {
  await reopen(cx);
  return post(cx, input.amount);
});

export function sendCredit(cx: Cx, to: string, amount: bigint): void {
  cx.send(to, credit, { amount }, { bounce: refund });
}

account.public('transfer', { input: Transfer, result: Balance }, async (cx, { to, amount }) => {
  const balance = await post(cx, -amount);
  sendCredit(cx, to, amount);
  return balance;
});

account.public('split', { input: Split, result: Balance }, async (cx, { legs }) => {
  const balance = await post(cx, -totalOf(legs, 1000));
  for (const { to, amount } of legs) sendCredit(cx, to, amount);
  return balance;
});
