// Shows effects in doubt and parked sends, and lets an operator settle an effect.

import { call, list } from './api.js';
import { code, counted, facts, link, note, openDialog, show, table, tag, time, utc } from './elements.js';
import { entityLink } from './lookup.js';

const MORE_ROWS = 50;
/** How many rows each panel shows. */
const rows = { effect: 10, send: 10 };
/** Only the answer about one effect has its request. This is for the table alone. @type {Map<string, string | undefined>} */
const requests = new Map();

/** @param {Listed<unknown>} listed @param {keyof typeof rows} noun @param {() => Promise<unknown>} poll */
function total(listed, noun, poll) {
  const showMore = () => {
    rows[noun] += MORE_ROWS;
    // The next regular poll reports a failure.
    poll().catch(() => {});
  };
  const isCut = listed.hasMore || listed.items.length > rows[noun];
  return listed.items.length === 0 ? [] : [note(`${counted(listed, noun)}. `, isCut ? link('Show more', showMore) : '')];
}

/** @param {Effect} effect @returns {Promise<Effect>} */
async function withRequest(effect) {
  // After a restore or a forced recovery, a key can pass to another request.
  const id = (/** @type {Effect} */ { key, issued }) => `${key} ${issued}`;
  if (!requests.has(id(effect))) await call(`effects/${effect.key}`).then((found) => requests.set(id(found), found.request), () => {});
  return { ...effect, request: requests.get(id(effect)) };
}

/** @returns {Promise<{conflicts: Listed<Effect>, doubts: Listed<Effect>}>} */
export async function pollEffects() {
  /** @type {Listed<Effect>[]} */
  const [conflicts, ...others] = await Promise.all(['conflict', 'orphaned', 'unknown'].map((state) => list('effects', state, rows.effect)));
  /** @param {Listed<Effect>[]} lists */
  const merged = (lists) => ({ items: lists.flatMap((it) => it.items), hasMore: lists.some((it) => it.hasMore) });
  const listed = merged([conflicts, ...others]);
  // A conflict comes first, because its entity's state is known to be wrong.
  const rank = (/** @type {Effect} */ it) => Number(it.state !== 'conflict');
  const sorted = listed.items.toSorted((a, b) => rank(a) - rank(b) || Date.parse(a.issued) - Date.parse(b.issued));
  const effects = await Promise.all(sorted.slice(0, rows.effect).map(withRequest));
  const row = (/** @type {Effect} */ it) => [time(it.issued), it.state, entityLink(it.entity, it.idempotency_key), it.service, tag('code', { className: 'brief' }, it.request ?? ''), settleLink(it)];
  show('effects', [effects, listed.items.length, listed.hasMore], () => [
    table(['Issued', 'State', 'Entity', 'Service', 'Request', ''], effects.map(row)),
    ...total(listed, 'effect', pollEffects),
  ]);
  return { conflicts, doubts: merged(others) };
}

/** @param {Effect} effect */
export function settleLink(effect) {
  // The effect may have ended since its link was drawn, so only the answer says what it needs.
  const ended = (/** @type {import('./api.js').Problem} */ problem) => (problem.code === 'not_found' ? [note('It is not open any more, and needs no settlement.')] : Promise.reject(problem));
  return link(effect.state === 'conflict' ? 'Resolve' : 'Settle', () => openDialog(`An effect through ${effect.service}`, call(`effects/${effect.key}`).then(details, ended)));
}

/** @param {Settlement} settlement */
const settledAs = ({ performed, by, at, note }) => `settled as ${performed ? 'performed' : 'not performed'} by ${by} at ${utc(at)}, with ${note.trim() ? `the evidence “${note}”` : 'no evidence'}`;

/** An effect's settlements, in order. Only the answer about one effect has the first of two. @param {Effect} effect */
export function settlementsOf({ first_settlement: first, settlement }) {
  if (!first || !settlement) return settlement ? settledAs(settlement) : '';
  const reversal = first.performed === settlement.performed ? '' : '. That reversed the first settlement and ran no handler, so any correction is a commit of its own';
  return `first ${settledAs(first)}; then ${settledAs(settlement)}${reversal}`;
}

/** @param {Effect} effect */
function details(effect) {
  const { key, entity, idempotency_key, service, request, issued, state, detail } = effect;
  const known = facts([
    ['Key', code(key)],
    ['Entity', code(entity)],
    ['Idempotency key', code(idempotency_key ?? '–')],
    ['Issued', time(issued)],
    [`Request to ${service}`, code(request ?? '–')],
    ['State', state === 'settled' ? state : `${state}: ${detail}`],
  ]);
  if (state === 'settled') return [known, tag('p', { className: 'up' }, `Already settled. It was ${settlementsOf(effect)}.`)];
  if (state === 'pending') return [known, note('It is not in doubt just now, as it is being sent or its answer is being judged.')];
  if (state !== 'conflict') return [known, settlementForm(key, service)];
  const advice = "The entity's state is wrong, or may be. Look the request up again, correct the entity with a handler of your own if need be, and then record below what really happened. That closes the conflict, and runs no handler.";
  return [known, note(`It was ${settlementsOf(effect)}. ${advice}`), settlementForm(key, service, true)];
}

/** @param {string} key @param {string} service @param {boolean} close */
function settlementForm(key, service, close = false) {
  const [yes, no] = [0, 1].map(() => tag('input', { type: 'radio', name: 'performed', required: true }));
  const [evidence, by] = [0, 1].map(() => tag('input', { required: true, pattern: '.*\\S.*', title: 'It needs more than spaces.' }));
  const token = tag('input', { type: 'password', placeholder: 'if yours is not one', pattern: ' *[!-~]+ *' });
  const outcome = tag('p', { role: 'alert' });
  const form = tag(
    'form',
    { autocomplete: 'off' },
    note(`Look for this request in the records of ${service}. After a restore or a forced recovery it may be there under another key, or the key may name another request. A settlement cannot be undone.`),
    tag('p', {}, tag('label', {}, yes, 'It was performed'), tag('label', {}, no, 'It was not performed')),
    tag('label', {}, 'Evidence', evidence),
    tag('label', {}, 'Your name', by),
    tag('label', {}, 'Admin token', token),
    tag('button', {}, 'Settle'),
    outcome,
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const body = { performed: yes.checked, note: evidence.value.trim(), by: by.value.trim(), close };
    call(`effects/${key}/settle`, { body, token: token.value.trim() || undefined }).then(
      () => form.replaceWith(tag('p', { className: 'up' }, `Settled as ${body.performed ? 'performed' : 'not performed'}.`)),
      ({ message, status }) => {
        const verdict = status < 500 ? 'It was not settled' : 'It may or may not be settled, and a repeat is safe';
        // The keeper's advice is for the command line.
        const advice = message.replace('with `--close`', 'with Resolve').replace('without `--close`', 'with Settle');
        Object.assign(outcome, { className: 'down', textContent: `${verdict}: ${advice}.` });
      },
    );
  };
  return form;
}

/** @returns {Promise<Listed<ParkedSend>>} */
export async function pollSends() {
  /** @type {Listed<ParkedSend>} */
  const listed = await list('sends', 'parked', rows.send);
  const party = (/** @type {string | null} */ entity) => (entity ? entityLink(entity) : '–');
  const row = (/** @type {ParkedSend} */ it) => [time(it.since), party(it.from), party(it.to), code(it.handler ?? it.state), tag('span', { className: 'text' }, it.reason)];
  show('sends', [listed, rows.send], () => [table(['Since', 'From', 'To', 'Handler', 'Reason'], listed.items.slice(0, rows.send).map(row)), ...total(listed, 'send', pollSends)]);
  return listed;
}
