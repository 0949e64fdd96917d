// Says whether payments are going through and, if they are not, why and what to do.

import { counted, joined, plural, whole } from './elements.js';
import { BAD_KEYS, DECIDED, ERRORS, WINDOW_MS, allErrors, endingsIn, errorsIn, otherFailures, sum, total } from './traffic.js';

const DIRECTORY = 65535;
const RECENT_MS = 10_000;
/** A smaller share of errors is listed, but does not change the headline. */
const NOTABLE_ERRORS = 0.01;
/** Fewer errors than this may be the retries of one parked send in an idle cluster. */
const OUTAGE_ERRORS = 10;
const MOST = 0.5;
/** A service is silent if it has had requests and answered none in so many polls, which are at least a second apart. */
const SILENT_POLLS = 4;
const SLOW_SYNC_MS = 200;
const LEVELS = ['stopped', 'impaired', 'well', 'idle', 'risk'];
const STOPPED = 'Payments are not going through.';

/** The leaders' counters of calls that failed by their callers' own fault. */
const MISTAKES = { ...BAD_KEYS, refused: ERRORS.refused };
/** What the statuses of failed requests mean. @type {Record<string, string>} */
const FAILURES = {
  202: 'A send of theirs had not arrived when they stopped waiting.',
  400: 'Their input is bad.',
  401: 'Their token is missing or wrong.',
  403: 'Their token lacks the invoke scope.',
  404: 'They name a type or a handler that the active build lacks.',
  410: 'Their key was cancelled, or their entity was deleted.',
  422: BAD_KEYS.reused_keys.advice,
  429: 'The cluster is overloaded.',
  503: 'They stopped waiting, or were put off.',
};

/** Why effects wait, the worst first. Reasons without advice are normal, and make no finding.
 * @type {Record<string, {why: string, isStuck?: boolean, advice?: (service: string) => string}>} */
export const WAIT_REASONS = {
  paused: { why: 'it is paused', isStuck: true, advice: (service) => `Run \`twinrun service resume ${service}\` when it is safe to.` },
  no_worker: { why: 'no worker can reach it', isStuck: true, advice: () => "Start a worker that has this service, and check the workers' network." },
  circuit_open: { why: 'it keeps failing', isStuck: true, advice: () => 'Check the service. Sending resumes when it answers again.' },
  backoff: { why: 'the last attempt failed', advice: () => 'Check the service. The next attempt is made by itself.' },
  service_busy: { why: 'it has asked for fewer requests', advice: () => 'Check the load on the service.' },
  archive: { why: 'the archive does not have them yet' },
  ramp_up: { why: 'a backlog is being released gradually' },
  limit: { why: 'it is at its limit' },
};

/** @typedef {{conflicts?: Listed<Effect>, doubts?: Listed<Effect>, sends?: Listed<ParkedSend>, paused?: string[]}} Backlog */
/** @typedef {import('./traffic.js').Traffic} Traffic */

/** The first finding is the headline.
 * @param {Cluster} cluster @param {Traffic} traffic @param {Backlog} backlog
 * @returns {Finding[]} */
export function diagnose(cluster, traffic, backlog) {
  const failures = worse(errors(cluster, traffic), failedCallers(traffic, backlog));
  const refusals = [...refusedEffects(traffic), ...bounces(traffic)];
  const outages = [...failingServices(cluster, traffic), ...silentServices(cluster, traffic)];
  const troubles = [
    ...leaderlessShards(cluster),
    ...missingWorkers(cluster),
    ...failures,
    ...refusals,
    ...stuckEffects(cluster),
    ...stall(cluster, traffic),
    ...outages,
    ...mistakenCallers(traffic),
    ...unfinished(backlog),
    ...pausedHandlers(backlog),
    ...lostRedundancy(cluster),
    ...slowDisks(cluster),
    ...quarantines(cluster),
    ...warnings(cluster),
  ];
  const isWell = failures.length + refusals.length + outages.length === 0 && troubles.every(({ level }) => level !== 'stopped');
  return [...(isWell ? [flow(traffic)] : []), ...troubles].sort((a, b) => LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level));
}

/** Leaders know why invocations fail, but see only some of the failures. So the callers' finding is added if they fare worse.
 * @param {Finding[]} ofLeaders @param {Finding[]} ofCallers */
const worse = (ofLeaders, ofCallers) => (ofLeaders.length === 0 || (ofCallers[0]?.level === 'stopped' && ofLeaders[0].level !== 'stopped') ? [...ofCallers, ...ofLeaders] : ofLeaders);

/** @param {Cluster} cluster @param {(state: string) => boolean} hasState */
const keepers = ({ nodes }, hasState) => nodes.filter((it) => it.role === 'keeper' && hasState(it.state)).map((it) => it.name);

/** @param {Cluster} cluster */
export const dataShards = ({ shards }) => shards.filter(({ shard }) => shard !== DIRECTORY);

/** A quiet cluster is judged by its whole last minute, so that rare requests that all fail still show.
 * @param {Traffic} traffic */
function lately(traffic) {
  const [recentCounts, recentAnswers] = [traffic.counts(RECENT_MS), traffic.answers(RECENT_MS)];
  const ms = endingsIn(recentCounts) + sum(Object.values(recentAnswers)) + total(allErrors(recentCounts, recentAnswers)) > 0 ? RECENT_MS : WINDOW_MS;
  const [counts, answers] = [traffic.counts(ms), traffic.answers(ms)];
  // Rust clients do not use HTTP, so only leaders see their calls.
  const atLeaders = sum(traffic.within(ms).map((sample) => sample.calls)) - sum(['failed', 'rejected'].map((name) => counts[name] ?? 0));
  const decided = Math.max(Math.min(atLeaders, (counts.committed ?? 0) + (counts.declined ?? 0)), sum(DECIDED.map((status) => answers[status] ?? 0)));
  return { counts, answers, decided, period: periodOf(traffic, ms) };
}

/** The page may not have been open for that long. @param {Traffic} traffic @param {number} ms */
function periodOf(traffic, ms) {
  const seconds = Math.round(Math.min(ms, sum(traffic.within(ms).map((sample) => sample.ms))) / 1000);
  return `in the last ${seconds > 1 ? `${seconds} seconds` : 'second'}`;
}

/** @param {Traffic} traffic @returns {Finding} */
function flow(traffic) {
  const { counts, period } = lately(traffic);
  if (traffic.samples.length === 0) return { level: 'idle', title: 'Measuring…', text: '' };
  if (counts.committed) return { level: 'well', title: 'Payments are going through.', text: `${plural(counts.committed, 'commit')} ${period}.` };
  if (counts.declined) return { level: 'idle', title: 'Every payment is being declined.', text: `Handlers declined ${whole(counts.declined)} ${period}.` };
  return { level: 'idle', title: 'The cluster is ready.', text: `No payment has finished ${period}.` };
}

/** @param {Cluster} cluster @returns {Finding[]} */
function leaderlessShards(cluster) {
  const shards = dataShards(cluster);
  const stopped = shards.filter((shard) => !shard.leader).length;
  if (stopped === 0) return [];
  const missing = keepers(cluster, (state) => state === 'down');
  const advice = missing.length > 0 ? `Start ${joined(missing)}, or repair the network.` : (archiveAdvice(cluster) ?? diskAdvice(cluster) ?? "If this lasts, check the keepers' disks and the network between them.");
  const title = stopped === shards.length ? STOPPED : 'Some payments are not going through.';
  return [{ level: 'stopped', title, text: `There is no leader for ${stopped} of ${shards.length} shards. ${advice}` }];
}

/** @param {Cluster} cluster */
const archiveAdvice = ({ warnings }) =>
  warnings.some((text) => /archive.*these shards (wait|do not serve)/.test(text)) ? 'The archive keeps them from serving, as the warning below explains.' : undefined;

/** @param {Cluster} cluster @returns {Finding[]} */
function missingWorkers({ nodes, copies, warnings }) {
  // Only this warning tells which workers are of the active build.
  const [, active] = warnings.join('\n').match(/^(\d+) worker machines are usable.*not active/m) ?? [];
  if (Number(active) < copies) {
    const text = `Each handler needs ${copies} worker machines, and ${active} run the active build. Start more with that build, or run \`twinrun build activate\` for the one that the others run.`;
    return [{ level: 'stopped', title: STOPPED, text }];
  }
  const usable = nodes.filter((it) => it.role === 'worker' && ['up', 'slow'].includes(it.state));
  const machines = new Set(usable.map((it) => it.machine)).size;
  const text = `Each handler needs ${copies} worker machines, and the cluster has ${machines} that it can use. Start the workers that are down.`;
  return machines < copies ? [{ level: 'stopped', title: STOPPED, text }] : [];
}

/** @param {Cluster} cluster @param {Traffic} traffic @returns {Finding[]} */
function errors({ last_error: last }, traffic) {
  const { counts, period } = lately(traffic);
  const share = errorsIn(counts) / endingsIn(counts);
  if (!(share >= NOTABLE_ERRORS)) return [];
  const [[name, { status, kind, advice }]] = Object.entries(ERRORS).sort(([a], [b]) => counts[b] - counts[a]);
  const example = ['unavailable', 'failed', 'refused'].includes(name) ? last : null;
  const text = `${whole(counts[name])} of ${whole(endingsIn(counts))} invocations failed ${period} (${status}: ${kind.toLowerCase()}). ${advice}`;
  const words = example ? { text: `${text} The latest error was in ${example.handler}:`, quote: example.message } : { text };
  // Bad input may be one caller's mistake, and says nothing of anyone else's payments.
  if (name === 'refused') return [{ level: 'impaired', title: 'Requests are being refused.', ...words }];
  const isOutage = share === 1 && errorsIn(counts) >= OUTAGE_ERRORS;
  return [isOutage ? { level: 'stopped', title: STOPPED, ...words } : { level: 'impaired', title: 'Some payments are failing.', ...words }];
}

/** The kinds of requests that failed, the commonest first. In a mistake the fault is the request's own, such as its token.
 * @param {Counts} counts @param {Counts} answers */
function failuresIn(counts, answers) {
  const ofLeaders = Object.entries(MISTAKES).map(([name, { status, advice }]) => ({ status, count: counts[name] ?? 0, cause: advice, isMistake: true }));
  const others = otherFailures(MISTAKES, counts, answers).map(([status, count]) => ({ status, count, cause: FAILURES[status] ?? '', isMistake: status.startsWith('4') && status !== '429' }));
  return [...ofLeaders, ...others].filter(({ count }) => count > 0).sort((a, b) => b.count - a.count);
}

/** One caller can repeat a mistake any number of times, so that is no outage while others are served.
 * @param {Traffic} traffic @returns {Finding[]} */
function mistakenCallers(traffic) {
  const { counts, answers, decided, period } = lately(traffic);
  const mistakes = failuresIn(counts, answers).filter(({ isMistake }) => isMistake);
  if (decided === 0 || mistakes.length === 0) return [];
  const [[{ status, cause }], count] = [mistakes, total(mistakes)];
  const text = `Keepers turned away ${plural(count, 'request')} ${period}, most with ${status}, and served ${whole(decided)}. ${cause}`;
  return [{ level: count > decided ? 'impaired' : 'risk', title: 'Some callers are turned away.', text }];
}

/** Judges by the answers that callers got. @param {Traffic} traffic @param {Backlog} backlog @returns {Finding[]} */
function failedCallers(traffic, { paused = [] }) {
  const { counts, answers, decided, period } = lately(traffic);
  const failures = failuresIn(counts, answers).filter(({ isMistake }) => decided === 0 || !isMistake);
  const failed = total(failures);
  const all = failed + decided;
  if (!(failed / all >= NOTABLE_ERRORS)) return [];
  const [{ status, cause, isMistake }] = failures;
  const why = status === '503' && !isMistake && paused.length > 0 ? `${joined(paused)} ${paused.length > 1 ? 'are' : 'is'} paused.` : cause;
  const text = `${whole(failed)} of ${plural(all, 'request')} failed ${period}, most with ${status}. ${why}`;
  if (failed < OUTAGE_ERRORS || failed / all <= MOST) return [{ level: 'impaired', title: 'Some payments are failing.', text }];
  return [{ level: 'stopped', title: failed === all ? STOPPED : 'Most payments are not going through.', text }];
}

/** A payout commits before its service is asked, so its caller hears no error. @param {Traffic} traffic @returns {Finding[]} */
function refusedEffects(traffic) {
  const { counts: { effects_refused: refused, effects_taken: taken }, period } = lately(traffic);
  if (!(refused / (refused + taken) > MOST)) return [];
  const text = `${whole(refused)} of ${plural(refused + taken, 'effect')} got a refusal ${period}. Check the service, and the requests that handlers make of it.`;
  return [{ level: refused >= OUTAGE_ERRORS ? 'stopped' : 'impaired', title: 'An outside service is refusing payments.', text }];
}

/** A transfer that bounces commits twice, as a debit and as its refund, and moves no money. @param {Traffic} traffic @returns {Finding[]} */
function bounces(traffic) {
  const { counts: { bounced, committed }, period } = lately(traffic);
  const share = (2 * bounced) / committed;
  if (!(share >= NOTABLE_ERRORS)) return [];
  const text = `${plural(bounced, 'send')} bounced ${period}, beside ${plural(committed, 'commit')}, refunds included. Look up a payment's key for the receiver's reason.`;
  return [share > MOST && bounced >= OUTAGE_ERRORS ? { level: 'stopped', title: 'Payments are bouncing.', text } : { level: 'impaired', title: 'Some payments are bouncing.', text }];
}

/** A failed attempt can leave its payout in doubt, and its caller has long had a commit.
 * @param {Cluster} cluster @param {Traffic} traffic @returns {Finding[]} */
function failingServices({ effects }, traffic) {
  const services = new Set(traffic.samples.flatMap((sample) => Object.keys(sample.effectsFailed)));
  return [...services].filter((service) => !effects[service]?.waiting.paused).flatMap((service) => {
    // A service with few payouts is judged by all that has followed its last decision.
    const decidedAt = traffic.samples.findLast((sample) => sample.effectsAnswered[service])?.at ?? -Infinity;
    const ms = Math.min(Math.max(performance.now() - decidedAt, RECENT_MS), WINDOW_MS);
    const { answered, failed } = traffic.attempts(service, ms);
    if (!(failed / (failed + answered) > MOST)) return [];
    const text = `${whole(failed)} of ${plural(failed + answered, 'attempt')} failed ${periodOf(traffic, ms)}. Check the service.`;
    const advice = `Until it works, run \`twinrun service pause ${service}\`, as a failed attempt can leave its payment in doubt.`;
    return [failed < OUTAGE_ERRORS ? { level: 'impaired', title: `Some payments through ${service} have failed.`, text } : { level: 'stopped', title: `Payments through ${service} are failing.`, text: `${text} ${advice}` }];
  });
}

/** No effect fails until its timeout has passed. @param {Cluster} cluster @param {Traffic} traffic @returns {Finding[]} */
function silentServices({ effects }, traffic) {
  return Object.entries(effects).flatMap(([service, { in_flight, waiting }]) => {
    const isSilent = (/** @type {Sample} */ sample) => sample.effects[service]?.in_flight > 0 && !sample.effectsAnswered[service];
    const silent = traffic.samples.slice(traffic.samples.findLastIndex((sample) => !isSilent(sample)) + 1);
    if (silent.length < SILENT_POLLS) return [];
    const [open, seconds] = [in_flight + sum(Object.values(waiting)), Math.floor(sum(silent.slice(1).map((sample) => sample.ms)) / 1000)];
    const text = `It has completed no effect for at least ${seconds} seconds, with ${whole(open)} waiting. Check the service, which may still perform those that it has.`;
    return [{ level: open >= OUTAGE_ERRORS ? 'stopped' : 'impaired', title: `Payments through ${service} get no answer.`, text }];
  });
}

/** @param {Backlog} backlog @returns {Finding[]} */
const pausedHandlers = ({ paused = [] }) =>
  paused.map((name) => ({ level: 'impaired', title: 'A handler is paused.', text: `Run \`twinrun handler resume ${name}\` when it is safe to.` }));

/** @param {Cluster} cluster @returns {Finding[]} */
function stuckEffects({ effects }) {
  return Object.entries(effects).flatMap(([service, { waiting }]) => {
    const reason = Object.keys(WAIT_REASONS).find((it) => waiting[it] > 0 && WAIT_REASONS[it].advice);
    if (!reason) return [];
    const { why, advice, isStuck } = WAIT_REASONS[reason];
    const text = `${plural(sum(Object.values(waiting)), 'effect')} cannot go to ${service}, because ${why}. ${advice?.(service)}`;
    return [{ level: isStuck ? 'stopped' : 'impaired', title: `Payments through ${service} are ${isStuck ? 'stuck' : 'delayed'}.`, text }];
  });
}

/** No counter moves until a caller's wait ends. @param {Cluster} cluster @param {Traffic} traffic @returns {Finding[]} */
function stall(cluster, traffic) {
  const samples = traffic.within(RECENT_MS / 2);
  if (samples.length < 3 || samples.some((sample) => sample.open === 0 || endingsIn(sample.counts) > 0)) return [];
  const advice = diskAdvice(cluster) ?? 'Look for slow machines, and for an outside service that does not answer.';
  const text = `The cluster has ${plural(samples[samples.length - 1].open, 'open invocation')}, and none has finished for several seconds. ${advice}`;
  return [{ level: 'stopped', title: STOPPED, text }];
}

/** @param {Backlog} backlog @returns {Finding[]} */
function unfinished({ conflicts, doubts, sends }) {
  /** @type {Finding[]} */
  const findings = [];
  if (conflicts?.items.length) {
    const text = `${counted(conflicts, 'effect')} turned out otherwise than settled, or still can, which leaves an entity's state wrong. Resolve each one below.`;
    findings.push({ level: 'impaired', title: 'Some payments may be booked wrongly.', text });
  }
  if (doubts?.items.length) {
    const text = `${counted(doubts, 'effect')} may or may not have been performed. Check the service's records, and settle each one below.`;
    findings.push({ level: 'impaired', title: 'Some payments are in doubt.', text });
  }
  if (sends?.items.length) {
    const text = `${counted(sends, 'send')} could not be delivered. The parked sends below give the reasons.`;
    findings.push({ level: 'impaired', title: 'Some payments have not arrived.', text });
  }
  return findings;
}

/** Says how many more faults the shards can bear, if some keeper fails them. @param {Cluster} cluster @returns {Finding[]} */
function lostRedundancy(cluster) {
  const absent = keepers(cluster, (state) => state === 'down' || state === 'slow');
  /** @param {Cluster['shards'][number]} shard */
  const working = ({ shard, replicas }) =>
    replicas.filter((keeper) => !absent.includes(keeper) && !cluster.recovering.some((it) => it.keeper === keeper && it.shard === shard));
  const weakened = dataShards(cluster).filter((shard) => shard.leader && working(shard).length < shard.replicas.length);
  const exposed = weakened.filter((shard) => shard.spare_replicas === 0);
  const causes = cluster.nodes.filter((it) => it.role === 'keeper' && it.state !== 'up').map((it) => `${it.name} is ${it.state}`);
  const advice = absent.length > 0 ? `Bring ${joined(absent)} back` : 'Let it catch up';
  if (exposed.length === 0) {
    const isDown = weakened.some((shard) => shard.replicas.some((keeper) => absent.includes(keeper)));
    const spare = Math.min(...weakened.map((shard) => shard.spare_replicas));
    return isDown ? [{ level: 'risk', text: `${joined(causes)}. Every shard can bear ${plural(spare, 'more fault')}. ${advice}.` }] : [];
  }
  const vital = joined([...new Set(exposed.flatMap(working))].sort(), 'disjunction');
  const text = `${joined(causes)}. If ${vital} fails too, up to ${exposed.length} of ${dataShards(cluster).length} shards will stop. ${advice}, and restart no other keeper until then.`;
  return [{ level: 'risk', text }];
}

/** Names the keepers whose disks are slow, if there are any. A sync that hangs has no time yet. @param {Cluster} cluster */
function diskAdvice({ nodes, recovering }) {
  const slow = nodes.flatMap(({ name, sync_ms = 0 }) => {
    if (sync_ms >= SLOW_SYNC_MS) return [`${name} (${whole(sync_ms)} ms a write)`];
    return recovering.some((it) => it.keeper === name && it.waits_for.includes('does not finish writes')) ? [`${name} (a write hangs)`] : [];
  });
  return slow.length > 0 ? `Check the slow ${slow.length > 1 ? 'disks' : 'disk'} of ${joined(slow)}.` : undefined;
}

/** @param {Cluster} cluster @returns {Finding[]} */
function slowDisks(cluster) {
  const advice = diskAdvice(cluster);
  return advice ? [{ level: 'risk', text: `Every commit waits for most of its disks. ${advice}` }] : [];
}

/** @param {Cluster} cluster @returns {Finding[]} */
function quarantines({ nodes }) {
  const machines = [...new Set(nodes.filter((it) => it.state === 'quarantined').map((it) => it.machine))];
  return machines.map((machine) => ({ level: 'risk', text: `${machine} is quarantined, and gets no work. Its tile under Machines opens the evidence.` }));
}

/** @param {Cluster} cluster @returns {Finding[]} */
function warnings(cluster) {
  const isExplained = (/** @type {string} */ text) => text.endsWith('no leader') && leaderlessShards(cluster).length > 0;
  return cluster.warnings.filter((text) => !isExplained(text)).map((text) => ({ level: 'risk', text: `Warning: ${text}.` }));
}

/** The finding for when the next status is late, but may still come. @param {Cluster} cluster @param {string} since @returns {Finding} */
export const lateness = ({ served_by }, since) => ({ level: 'impaired', title: 'This page is out of date.', text: `All below is what ${served_by} said at ${since}, and its next status is late.` });

/** The finding for when there is no status. `cluster` is the last one.
 * @param {Error} error @param {Cluster | undefined} cluster @param {string} since
 * @returns {Finding} */
export function silence({ message }, cluster, since) {
  const others = cluster ? keepers(cluster, (state) => state !== 'down').filter((name) => name !== cluster.served_by) : [];
  const age = cluster ? ` All below is what ${cluster.served_by} said at ${since}.` : '';
  const text = `There is no status, because ${message}.${age} Open the dashboard on ${joined(others, 'disjunction') || 'another keeper'}.`;
  return { level: 'stopped', title: 'It is not known whether payments are going through.', text };
}
