// An account, and the handlers that touch nothing else.

import { type Context, type Frozen, decline, entity } from '@twinrun/sdk';
import { z } from 'zod';

export const MAX = 2n ** 63n - 1n;
const RANGE = 'an amount must be from 1 to 2^63 - 1';

/** A positive number of minor units. */
export const Amount = z.bigint().min(1n, RANGE).max(MAX, RANGE);
export const Change = z.strictObject({ amount: Amount });
export const Balance = z.object({ balance: z.bigint() });

const Account = z.object({
  balance: z.bigint().min(0n).default(0n),
  closed: z.literal(true).optional(),
  /** Free text that the handlers keep as it is. Benchmarks use it to make large states. */
  notes: z.string().optional(),
});
type Account = z.infer<typeof Account>;

/** An account opens on first use, with a balance of 0. */
export const account = entity('account', Account);
export type Cx = Context<typeof account>;

/** Why the account cannot take this change, if it cannot. A debit is negative. */
export function refusalOf(state: Frozen<Account>, amount: bigint): string | undefined {
  if (state.closed) return 'account_closed';
  const balance = state.balance + amount;
  if (balance < 0n) return 'insufficient_funds';
  return balance > MAX ? 'overflow' : undefined;
}

/** Changes the balance or declines, and gives the event that records it. */
export function change(state: Account, amount: bigint) {
  const refusal = refusalOf(state, amount);
  if (refusal) decline(refusal);
  state.balance += amount;
  return { amount, balance: state.balance };
}

/** Changes the balance, and records that in the account's history. */
export async function post(cx: Cx, amount: bigint) {
  const posting = change(await cx.state(), amount);
  cx.emit(posting);
  return { balance: posting.balance };
}

/** Money that comes back opens a closed account again, because it has nowhere else to go. */
export async function reopen(cx: Cx) {
  delete (await cx.state()).closed;
}

account.public('deposit', { input: Change, result: Balance }, (cx, { amount }) => post(cx, amount));

account.public('withdraw', { input: Change, result: Balance }, (cx, { amount }) => post(cx, -amount));

account.query('covers', { input: Change, result: z.boolean() }, async (cx, { amount }) => !refusalOf(await cx.state(), -amount));

account.public('close', { input: z.strictObject({}), result: Balance }, async (cx) => {
  const state = await cx.state();
  if (state.closed) decline('account_closed');
  if (state.balance > 0n) decline('balance_not_zero');
  state.closed = true;
  return { balance: 0n };
});

account.deletion(async (cx) => {
  if ((await cx.state()).balance > 0n) decline('balance_not_zero');
});
