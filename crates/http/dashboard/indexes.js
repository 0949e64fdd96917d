// Finds entities in an index, a page at a time.

import { call } from './api.js';
import { byId, code, input, link, note, table, tag, unavailable } from './elements.js';
import { entityLink } from './lookup.js';

const ROWS = 20;
/** Only a deployment changes the indexes, and a worker must be asked for them. */
const OFFERED_MS = 60_000;

/** Only the latest search is drawn. */
let searches = 0;
let offered = '';
let offeredAt = -Infinity;

/** Offers the active build's indexes. The panel is hidden while it has none. */
export async function pollIndexes() {
  if (performance.now() < offeredAt + OFFERED_MS) return;
  /** @type {{indexes: {type: string, name: string, fields: string[]}[]}} */
  const { indexes } = await call('indexes');
  offeredAt = performance.now();
  // To redraw the list would undo a choice.
  if (offered === JSON.stringify(indexes)) return;
  offered = JSON.stringify(indexes);
  byId('index-name').replaceChildren(...indexes.map(({ type, name, fields }) => tag('option', { value: `${type}/${name}` }, `${type}/${name} (${fields.join(', ')})`)));
  byId('indexes').hidden = indexes.length === 0;
}

/** A value is JSON if it can be, and otherwise a text. A number keeps all its digits. @param {string} typed */
function asJson(typed) {
  try {
    JSON.parse(typed);
    return typed;
  } catch {
    return JSON.stringify(typed);
  }
}

/** Commas part the values, unless they are within quotes. @param {string} typed */
const valuesOf = (typed) => (typed.match(/(?:"(?:[^"\\]|\\.)*"|[^,])+/g) ?? []).map((it) => it.trim()).filter(Boolean).map(asJson);

export function search() {
  const query = new URLSearchParams({ prefix: `[${valuesOf(input('index-prefix').value).join()}]`, order: input('index-order').value, limit: `${ROWS}` });
  for (const bound of ['from', 'before']) {
    const typed = input(`index-${bound}`).value.trim();
    if (typed) query.set(bound, asJson(typed));
  }
  showPage(`indexes/${input('index-name').value}?${query}`, '');
}

/** @param {string} path @param {string} cursor */
async function showPage(path, cursor) {
  const own = ++searches;
  const content = await call(`${path}&cursor=${cursor}`).then((page) => draw(path, page), (error) => [unavailable(error)]);
  if (own === searches) byId('entries').replaceChildren(...content);
}

/** @param {string} path
 * @param {{entries: {entity: string, values: unknown[]}[], next: string | null, complete: boolean, fields: string[]}} page */
function draw(path, { entries, next, complete, fields }) {
  const rows = entries.map(({ entity, values }) => [entityLink(entity), ...values.map((it) => code(JSON.stringify(it)))]);
  return [
    ...(complete ? [] : [tag('p', { className: 'slow' }, 'This index is incomplete, so entities may be missing. Fill it with ', code('twinrun each TYPE --rewrite'), '.')]),
    rows.length === 0 && next ? note('None so far.') : table(['Entity', ...fields], rows),
    ...(next ? [link('Next page', () => showPage(path, next))] : []),
  ];
}
