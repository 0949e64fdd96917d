// Shows reports of copies that disagreed, and the evidence against a quarantined machine.

import { call } from './api.js';
import { code, facts, note, openDialog, show, table, tag, time } from './elements.js';

const ROWS = 5;

/** Marks only the node that was found at fault. Without a finding, any of the values may be right.
 * @param {string} who @param {Difference} difference @param {string | null} blamed */
function diff(who, { place, values }, blamed) {
  const cells = values.map(({ worker, value }) => (worker === blamed ? tag('mark', {}, value) : value));
  const sides = /** @type {HTMLTableElement} */ (table(values.map((it) => it.worker), [cells]));
  sides.className = 'diff';
  sides.createCaption().append(`The ${who} first differ in `, code(place));
  return sides;
}

/** Whether each report that the user has clicked is open. @type {Map<string, boolean>} */
const unfolded = new Map();

/** @param {Divergence} divergence @param {number} index */
function report({ id, at, entity, handler, cause, blamed, call, field, finding, advice }, index) {
  const details = tag('details', { open: unfolded.get(id) ?? index === 0 });
  const heading = [time(at), code(`${entity} · ${handler}`), tag('span', {}, `cause: ${blamed ?? cause}`), code(id)];
  details.append(
    tag('summary', { onclick: () => unfolded.set(id, !details.open) }, ...heading),
    ...(call ? [diff('replays', call, blamed)] : []),
    ...(field ? [diff('copies', field, blamed)] : []),
    note(`${finding} ${advice}`),
  );
  return details;
}

/** @param {Divergences} list */
const reports = ({ divergences, unreachable }) => [
  ...(divergences.length > 0 ? divergences.map(report) : [note('None.')]),
  ...unreachable.map((keeper) => note(`The reports of ${keeper} are missing.`)),
];

export async function pollDivergences() {
  show('divergences', await call(`divergences?limit=${ROWS}`), reports);
}

/** @param {string} name */
async function evidence(name) {
  /** @type {Machine} */
  const machine = await call(`machines/${encodeURIComponent(name)}`);
  /** @type {Divergences[]} */
  const lists = await Promise.all(machine.workers.map((blamed) => call(`divergences?${new URLSearchParams({ blamed, limit: '20' })}`)));
  return [
    facts([
      ['Since', machine.since ? time(machine.since) : 'It has been released.'],
      ['Reason', machine.note ?? 'Its results differed from replays on other machines.'],
      ['After repair', code(`twinrun machine release ${machine.name}`)],
    ]),
    tag('h3', {}, 'Strikes'),
    table(['Time', 'Worker', 'Handler'], machine.strikes.map((strike) => [time(strike.at), strike.worker, code(strike.handler)])),
    tag('h3', {}, 'Divergences that blame it'),
    ...reports({ divergences: lists.flatMap((it) => it.divergences), unreachable: lists[0]?.unreachable ?? [] }),
  ];
}

/** @param {string} machine */
export const showEvidence = (machine) => openDialog(`The quarantine of ${machine}`, evidence(machine));
