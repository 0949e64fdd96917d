// Shows effects in doubt and parked sends, and lets an operator settle an effect.

import { call, list } from './api.js';
import { code, counted, facts, link, note, openDialog, show, table, tag, time } from './elements.js';
import { entityLink } from './lookup.js';

const ROWS = 10;

/** @param {Listed<unknown>} listed @param {string} noun */
function total(listed, noun) {
  const isCut = listed.hasMore || listed.items.length > ROWS;
  return listed.items.length === 0 ? [] : [note(`${counted(listed, noun)}.`, ...(isCut ? [' ', code(`twinrun ${noun}s`), ' lists them all.'] : []))];
}

export async function pollEffects() {
  /** @type {Listed<Effect>[]} */
  const lists = await Promise.all(['conflict', 'orphaned', 'unknown'].map((state) => list('effects', state)));
  const listed = { items: lists.flatMap((it) => it.items), hasMore: lists.some((it) => it.hasMore) };
  const oldest = listed.items.toSorted((a, b) => Date.parse(a.issued) - Date.parse(b.issued)).slice(0, ROWS);
  /** Only the answer about one effect has its request. @type {Effect[]} */
  const effects = await Promise.all(oldest.map((it) => call(`effects/${it.key}`).catch(() => it)));
  const row = (/** @type {Effect} */ it) => {
    const open = link(it.state === 'conflict' ? 'Details' : 'Settle', () => openDialog('An effect in doubt', Promise.resolve(details(it))));
    return [time(it.issued), it.state, entityLink(it.entity, it.idempotency_key), it.service, tag('code', { className: 'brief' }, it.request ?? ''), open];
  };
  show('effects', [effects, listed.items.length], () => [table(['Issued', 'State', 'Entity', 'Service', 'Request', ''], effects.map(row)), ...total(listed, 'effect')]);
  return listed;
}

/** @param {Effect} effect */
function details({ key, entity, idempotency_key, service, request, issued, state, detail, settlement }) {
  const known = facts([
    ['Key', code(key)],
    ['Entity', code(entity)],
    ['Idempotency key', code(idempotency_key ?? '–')],
    ['Issued', time(issued)],
    [`Request to ${service}`, code(request ?? '–')],
    ['State', `${state}: ${detail}`],
  ]);
  if (!settlement) return [known, settlementForm(key, service)];
  const settled = `${settlement.by} settled it as ${settlement.performed ? 'performed' : 'not performed'} at `;
  return [known, note(settled, time(settlement.at), '. The entity follows that settlement, so correct it with a handler of your own.')];
}

/** @param {string} key @param {string} service */
function settlementForm(key, service) {
  const [yes, no] = [0, 1].map(() => tag('input', { type: 'radio', name: 'performed', required: true }));
  const [evidence, by] = [0, 1].map(() => tag('input', { required: true }));
  const token = tag('input', { type: 'password', placeholder: 'if yours is not one', pattern: ' *[!-~]+ *' });
  const outcome = tag('p', { role: 'alert' });
  const form = tag(
    'form',
    { autocomplete: 'off' },
    note(`Look for the key in the records of ${service}. A settlement cannot be undone.`),
    tag('p', {}, tag('label', {}, yes, 'It was performed'), tag('label', {}, no, 'It was not performed')),
    tag('label', {}, 'Evidence', evidence),
    tag('label', {}, 'Your name', by),
    tag('label', {}, 'Admin token', token),
    tag('button', {}, 'Settle'),
    outcome,
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const body = { performed: yes.checked, note: evidence.value, by: by.value };
    call(`effects/${key}/settle`, { body, token: token.value.trim() || undefined }).then(
      () => form.replaceWith(tag('p', { className: 'up' }, `Settled as ${body.performed ? 'performed' : 'not performed'}.`)),
      ({ message, status }) => {
        const verdict = status < 500 ? 'It was not settled' : 'It may or may not be settled, and a repeat is safe';
        Object.assign(outcome, { className: 'down', textContent: `${verdict}: ${message}.` });
      },
    );
  };
  return form;
}

export async function pollSends() {
  /** @type {Listed<ParkedSend>} */
  const listed = await list('sends', 'parked');
  const party = (/** @type {string | null} */ entity) => (entity ? entityLink(entity) : '–');
  const row = (/** @type {ParkedSend} */ it) => [time(it.since), party(it.from), party(it.to), code(it.handler ?? it.state), tag('span', { className: 'text' }, it.reason)];
  show('sends', listed, () => [table(['Since', 'From', 'To', 'Handler', 'Reason'], listed.items.slice(0, ROWS).map(row)), ...total(listed, 'send')]);
  return listed;
}
