// A job's workers: a heat map with one cell for each, their memory against the limit, and their machines' slowness.
//
// Nobody can read a thousand names, so those that stand out are listed, and the rest are in the cells' tips.

import { el } from "./dom.js";
import { bytes, count, duration, percent, plural } from "./format.js";
import { card, note, someOf, sum, table } from "./parts.js";

const SHADES = 8;
/** Up to so many workers, cells hold their names, or are at least large. */
const [FEW, SOME] = [24, 200];
/** A worker stands out at this many times the median. */
const OUTLIER_RATIO = 1.5;
const NEARLY_FULL = 0.9;

const MEASURES = {
  Computing: ["computing_seconds", duration],
  Network: ["network_seconds", duration],
  Waiting: ["waiting_seconds", duration],
  Sent: ["network_bytes", bytes],
  Edges: ["edges", count],
  Memory: ["memory_bytes", bytes],
};

export function heatMapCard(workers, measure, awaited) {
  const [field, format] = MEASURES[measure];
  const ranked = workers.toSorted((a, b) => b[field] - a[field]);
  const [most, median, least] = [0, workers.length >> 1, -1].map((place) => ranked.at(place)[field]);
  // Shades begin at zero and leave room above the median, so that even workers look even.
  const top = Math.max(most, OUTLIER_RATIO * median);
  const shade = (worker) => Math.round(((SHADES - 1) * worker[field]) / (top || 1));
  const mark = (worker) => (worker.is_lost ? "lost" : awaited.has(worker.name) ? "awaited" : "");
  const isFew = workers.length <= FEW;

  const cell = (worker) =>
    el(
      "div",
      { class: `shade-${shade(worker)} ${mark(worker)}`, "data-tip": describe(worker, mark(worker)) },
      isFew && [
        el("span", {}, worker.name),
        el("strong", {}, worker.is_lost ? "lost" : format(worker[field])),
      ],
    );
  const choice = (name) =>
    el("button", { "data-measure": name, "aria-pressed": `${name === measure}` }, name);
  const shades = Array.from({ length: SHADES }, (_, index) => el("i", { class: `shade-${index}` }));
  const outliers = ranked.filter((worker) => worker[field] > OUTLIER_RATIO * median);
  const named = outliers.map((worker) => `${worker.name} (${format(worker[field]).replace(" ", "\u00a0")})`);
  return card(
    "workers",
    `${plural(workers.length, "worker")}, in this attempt`,
    el("div", { class: "choices" }, Object.keys(MEASURES).map(choice)),
    el(
      "div",
      { class: `heat ${isFew ? "few" : workers.length <= SOME ? "some" : "many"}` },
      workers.map(cell),
    ),
    el(
      "ul",
      { class: "legend" },
      el("li", { class: "shades" }, "0", el("span", {}, shades), format(top)),
      el("li", { class: "key-awaited" }, "holds up the barrier"),
      el("li", { class: "key-lost" }, "lost"),
    ),
    note(`Least ${format(least)}, median ${format(median)}, most ${format(most)}.`),
    named.length > 0 &&
      el("p", { id: "outliers" }, `Over ${OUTLIER_RATIO} times the median: ${someOf(named)}.`),
  );
}

function describe(worker, mark) {
  const line = ([name, [field, format]]) => `${name.toLowerCase()} ${format(worker[field])}`;
  return [mark ? `${worker.name} (${mark})` : worker.name, ...Object.entries(MEASURES).map(line)].join("\n");
}

export function machinesCard(machines) {
  const slowest = machines.toSorted((a, b) => b.slowness - a.slowness);
  const bar = (machine) => el("progress", { value: machine.slowness / (slowest[0].slowness || 1) });
  return card(
    "machines",
    "Machines that the others wait for",
    note("Slowness is the wait for each edge that a machine has handled, whether its cores, disk or link caused it."),
    table(
      slowest,
      ["Machine", (machine) => machine.name],
      ["Workers", (machine) => count(machine.workers), "number"],
      ["Awaited", (machine) => duration(machine.awaited_seconds), "number"],
      ["Slowness", (machine) => `${machine.slowness.toFixed(1)} ns`, "number"],
      ["", bar],
    ),
  );
}

export function memoryCard(members) {
  const workers = members.filter((worker) => !worker.is_lost);
  const share = (worker) => worker.peak_memory_bytes / (worker.memory_limit_bytes || Infinity);
  const fullest = workers.toSorted((a, b) => share(b) - share(a)).slice(0, workers.length > SOME ? 12 : 5);
  const row = (worker) => [
    el("span", {}, worker.name),
    el("progress", { value: share(worker), class: share(worker) >= NEARLY_FULL && "full" }),
    el(
      "span",
      { class: "number" },
      `${bytes(worker.peak_memory_bytes)} of ${bytes(worker.memory_limit_bytes)}`,
    ),
    el("strong", { class: "number" }, percent(share(worker))),
  ];
  const total = (field) => bytes(sum(workers, (worker) => worker[field]));
  return card(
    "memory",
    "Memory against the limit",
    note(
      fullest.length < workers.length
        ? `The peaks of the ${fullest.length} fullest workers.`
        : "Each worker's peak.",
    ),
    el("div", { class: "gauges" }, fullest.map(row)),
    note(
      `At their last reports they used ${total("memory_bytes")} of ${total("memory_limit_bytes")} in all.`,
    ),
  );
}
