// Turns the keepers' counters into a minute of samples.
//
// A counter starts again when its keeper does, so the page shows what happened lately and no totals.

export const WINDOW_MS = 60_000;

/** The counters of invocations that did not go through, with what a caller gets and what to do. */
export const ERRORS = {
  unavailable: { status: '503', kind: 'Put off by the handler', advice: 'Check the outside services that the handler calls.' },
  failed: { status: '500', kind: 'The handler failed', advice: 'Fix the handler. If this began with a deployment, run `twinrun build rollback`.' },
  rejected: { status: '500', kind: 'The copies disagreed', advice: 'The divergences below name the cause.' },
  overloaded: { status: '429', kind: 'Overloaded', advice: 'Spread the load of a hot entity, or add workers.' },
  refused: { status: '400 or 404', kind: 'Bad input or no such handler', advice: 'Check that the callers and the active build agree.' },
};

/** The counters of calls that leaders turned away for their idempotency keys. */
export const BAD_KEYS = {
  undated_keys: { status: '400', kind: 'An undated key', advice: 'Their keys have no date, and this cluster takes only dated ones.' },
  early_keys: { status: '503', kind: 'A key from the future', advice: "Their keys are dated in the future. Check the callers' clocks." },
  reused_keys: { status: '422', kind: 'A reused key', advice: 'They use one idempotency key for different requests.' },
  doubted_keys: { status: '503', kind: 'A key in doubt', advice: 'Their undated keys may have run in lost commits. See the warning of `twinrun status`.' },
  expired_keys: { status: '410', kind: 'An expired key', advice: "Their keys have expired. Check the callers' clocks, and `twinrun retention`." },
};

/** The statuses with which a handler's own decision reaches a caller: a commit, a decline and a bounce. */
export const DECIDED = ['200', '409', '424'];

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** @param {Counts} counts */
export const errorsIn = (counts) => sum(Object.keys(ERRORS).map((name) => counts[name] ?? 0));

/** @param {Counts} counts */
export const endingsIn = (counts) => errorsIn(counts) + (counts.committed ?? 0) + (counts.declined ?? 0);

/** By status, the failed answers that these counters do not account for. A leader counts an HTTP call too.
 * @param {Record<string, {status: string}>} counters @param {Counts} counts @param {Counts} answers
 * @returns {[string, number][]} */
export function otherFailures(counters, counts, answers) {
  const rest = { ...answers };
  for (const [name, { status }] of Object.entries(counters)) {
    let count = counts[name] ?? 0;
    for (const each of status.split(' or ').filter((it) => rest[it])) {
      const taken = Math.min(count, rest[each]);
      [count, rest[each]] = [count - taken, rest[each] - taken];
    }
  }
  return Object.entries(rest).filter(([status, count]) => count > 0 && !DECIDED.includes(status));
}

/** Every request that did not go through, counted once. @param {Counts} counts @param {Counts} answers */
export function allErrors(counts, answers) {
  const counters = { ...ERRORS, ...BAD_KEYS };
  const ofLeaders = Object.entries(counters).map(([name, { kind, status }]) => ({ kind, status, count: counts[name] ?? 0 }));
  const others = otherFailures(counters, counts, answers).map(([status, count]) => ({ kind: 'Other answers', status, count }));
  return [...ofLeaders, ...others];
}

/** @param {{count: number}[]} errors */
export const total = (errors) => sum(errors.map(({ count }) => count));

/** @param {Counts[]} all @returns {Counts} */
function add(all) {
  const names = new Set(all.flatMap(Object.keys));
  return Object.fromEntries([...names].map((name) => [name, sum(all.map((counts) => counts[name] ?? 0))]));
}

/** What a keeper has counted between two polls, unless it missed one or has restarted.
 * @param {Counts | undefined} before
 * @param {Counts | undefined} now */
function growth(before, now) {
  if (!before || !now) return undefined;
  const differences = Object.entries(now).map(([name, count]) => /** @type {const} */ ([name, count - (before[name] ?? 0)]));
  return differences.some(([, difference]) => difference < 0) ? undefined : Object.fromEntries(differences);
}

/** Interpolates within a bucket, as Prometheus does.
 * @param {number} share @param {number[]} counts @param {number[]} bounds */
function quantileMs(share, counts, bounds) {
  let rank = share * sum(counts);
  for (const [at, count] of counts.entries()) {
    const low = bounds[at - 1] ?? 0;
    if (count > 0 && rank <= count) return (low + (((bounds[at] ?? low) - low) * rank) / count) / 1000;
    rank -= count;
  }
  return undefined;
}

export class Traffic {
  /** @type {Sample[]} */
  samples = [];
  /** @type {{at: number, cluster: Cluster} | undefined} */
  #previous;

  /** @param {Cluster} cluster */
  record(cluster) {
    const [previous, at] = [this.#previous, performance.now()];
    this.#previous = { at, cluster };
    this.samples = this.samples.filter((sample) => sample.at > at - WINDOW_MS);
    // After a long gap, as in a hidden tab, a difference would pass old events off as new.
    if (!previous || at - previous.at > WINDOW_MS / 4) return void (this.samples = []);

    const before = new Map(previous.cluster.nodes.map((node) => [node.name, node.counters]));
    const keepers = cluster.nodes.filter((node) => node.counters || before.get(node.name));
    const growths = keepers.map((keeper) => growth(before.get(keeper.name), keeper.counters));
    // Latency is summed over the keepers, so its difference needs all of them in both polls.
    const { buckets, bounds_us } = cluster.latency;
    const latencies = growths.every(Boolean) ? buckets.map((count, index) => count - previous.cluster.latency.buckets[index]) : [];
    const [p50, p99] = [0.5, 0.99].map((share) => quantileMs(share, latencies, bounds_us));
    const counts = add(growths.map((it) => it ?? {}));
    const earlier = new Map(previous.cluster.nodes.map((node) => [node.name, node]));
    /** @param {'answers' | 'effects_answered' | 'effects_failed'} name */
    const grown = (name) => add(cluster.nodes.map((node) => growth(earlier.get(node.name)?.[name], node[name]) ?? {}));
    this.samples.push({
      at,
      ms: at - previous.at,
      counts,
      answers: grown('answers'),
      calls: sum(latencies),
      effectsAnswered: grown('effects_answered'),
      effectsFailed: grown('effects_failed'),
      effects: cluster.effects,
      open: sum(cluster.shards.map((shard) => shard.open)),
      p50,
      p99,
    });
  }

  /** @param {number} ms */
  within(ms) {
    return this.samples.filter((sample) => sample.at > performance.now() - ms);
  }

  /** @param {number} ms */
  counts(ms) {
    return add(this.within(ms).map((sample) => sample.counts));
  }

  /** How many attempts at one service's effects got its decision, and how many failed. @param {string} service @param {number} ms */
  attempts(service, ms) {
    const count = (/** @type {'effectsAnswered' | 'effectsFailed'} */ name) => sum(this.within(ms).map((sample) => sample[name][service] ?? 0));
    return { answered: count('effectsAnswered'), failed: count('effectsFailed') };
  }

  /** @param {number} ms */
  answers(ms) {
    return add(this.within(ms).map((sample) => sample.answers));
  }
}
