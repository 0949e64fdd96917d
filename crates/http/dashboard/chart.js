// Draws the last minute of a few series as an SVG line chart.

import { WINDOW_MS } from './traffic.js';

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [620, 180, 46, 22, 20];
const COLOURS = ['first', 'second', 'third'];
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

/** @param {string} name @param {Record<string, string | number>} attributes */
function shape(name, attributes, text = '') {
  const element = document.createElementNS('http://www.w3.org/2000/svg', name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, String(value));
  element.textContent = text;
  return element;
}

/** The least round number that is at least `value`. @param {number} value */
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return ([1, 2, 4, 6, 8].find((step) => step * power >= value) ?? 10) * power;
}

/** @typedef {{at: number} & Record<string, number | undefined>} Point */

/** Each sample has a value for each of `names`. A missing value leaves a gap.
 * @param {Point[]} samples @param {string[]} names */
export function chart(samples, names) {
  const now = samples.at(-1)?.at ?? 0;
  const top = ceiling(Math.max(1, ...samples.flatMap((it) => names.map((name) => it[name] ?? 0))));
  const x = (/** @type {number} */ at) => WIDTH - 2 - ((now - at) / WINDOW_MS) * (WIDTH - LEFT - 2);
  const y = (/** @type {number} */ value) => HEIGHT - BOTTOM - (value / top) * (HEIGHT - BOTTOM - TOP);
  const label = `${names.join(', ')} over time`;
  const svg = shape('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': label });

  for (const value of [0, top / 2, top]) {
    svg.append(
      shape('line', { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
      shape('text', { x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end' }, compact.format(value)),
    );
  }
  svg.append(
    shape('text', { x: LEFT, y: HEIGHT - 4 }, `${WINDOW_MS / 1000} seconds ago`),
    shape('text', { x: WIDTH, y: HEIGHT - 4, 'text-anchor': 'end' }, 'now'),
  );
  names.forEach((name, index) => {
    /** @param {Point} sample @param {number} at */
    const step = (sample, at) => {
      const move = samples[at - 1]?.[name] === undefined ? 'M' : 'L';
      return sample[name] === undefined ? '' : `${move}${x(sample.at)} ${y(sample[name])}h0`;
    };
    svg.append(
      shape('path', { class: COLOURS[index], d: samples.map(step).join('') }),
      shape('text', { class: `legend ${COLOURS[index]}`, x: LEFT + 90 * index, y: 11 }, name),
    );
  });
  return svg;
}
