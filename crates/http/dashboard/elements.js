// Builds the page's elements. Users' text enters the page only as text nodes.

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @template {keyof HTMLElementTagNameMap} Name
 * @param {Name} name
 * @param {Partial<HTMLElementTagNameMap[Name]>} properties
 * @param {Content[]} children */
export function tag(name, properties, ...children) {
  const element = document.createElement(name);
  Object.assign(element, properties);
  element.append(...children);
  return element;
}

/** @param {Content[]} content */
export const note = (...content) => tag('p', { className: 'note' }, ...content);

/** Text of any length with no spaces in it, which may break anywhere. @param {string} text */
export const code = (text) => tag('code', {}, text);

/** @param {string} text @param {() => void} onclick */
export const link = (text, onclick) => tag('button', { className: 'link', type: 'button', onclick }, text);

/** @param {string | number} at */
export const utc = (at) => `${new Date(at).toISOString().slice(0, 19).replace('T', ' ')} UTC`;

/** @param {string} at */
export const time = (at) => tag('time', { dateTime: at }, utc(at));

/** @param {number} number */
export const whole = (number) => Math.round(number).toLocaleString('en');

/** @param {number} count @param {string} noun */
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? '' : 's'}`;

/** @param {Listed<unknown>} listed @param {string} noun */
export const counted = ({ items, hasMore }, noun) => `${hasMore ? 'At least ' : ''}${plural(items.length, noun)}`;

/** @param {string[]} names @param {'conjunction' | 'disjunction'} type */
export const joined = (names, type = 'conjunction') => new Intl.ListFormat('en-GB', { type }).format(names);

/** @param {string[]} headings @param {Content[][]} rows */
export function table(headings, rows) {
  if (rows.length === 0) return note('None.');
  /** @param {'th' | 'td'} cell @param {Content[]} cells */
  const row = (cell, cells) => tag('tr', {}, ...cells.map((it) => tag(cell, {}, it)));
  return tag('table', {}, row('th', headings), ...rows.map((cells) => row('td', cells)));
}

/** @param {[string, Content][]} pairs */
export const facts = (pairs) => tag('dl', { className: 'facts' }, ...pairs.flatMap(([name, value]) => [tag('dt', {}, name), tag('dd', {}, value)]));

/** @param {Error} error */
export const unavailable = ({ message }) => note(`Not available: ${message}.`);

/** @type {Map<string, string>} */
const drawn = new Map();
let isPressed = false;

/** A click is lost if its target is replaced or moved between the press and the release, so no panel is redrawn meanwhile. */
export function holdStillWhilePressed() {
  addEventListener('pointerdown', (event) => (isPressed = event.button === 0));
  // The page must not stay frozen if something else takes the release.
  addEventListener('pointermove', (event) => (isPressed &&= event.buttons > 0));
  for (const name of ['pointerup', 'pointercancel', 'contextmenu', 'blur']) addEventListener(name, () => (isPressed = false));
}

/** Redraws a panel only if its data has changed, so that a selection in it survives.
 * @template Data
 * @param {string} id
 * @param {Data} data
 * @param {(data: Data) => Content | Content[]} draw */
export function show(id, data, draw) {
  if (isPressed) return;
  const text = JSON.stringify(data);
  if (drawn.get(id) !== text) byId(id).replaceChildren(...[draw(data)].flat());
  drawn.set(id, text);
}

/** Opens the dialog. No poll redraws it, so what it shows stays until it is closed.
 * @param {string} title
 * @param {Promise<Content[]>} content */
export async function openDialog(title, content) {
  const dialog = /** @type {HTMLDialogElement} */ (byId('dialog'));
  const body = tag('div', {}, note('Loading…'));
  dialog.replaceChildren(tag('header', {}, tag('h2', {}, title), tag('button', { onclick: () => dialog.close() }, 'Close')), body);
  dialog.showModal();
  body.replaceChildren(...(await content.catch((error) => [unavailable(error)])));
}
