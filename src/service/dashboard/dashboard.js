// Polls status.json and draws it. Names come from users, so they only ever become text nodes.
"use strict";

const PAGE_BYTES = 4096;
const MOVES_SHOWN = 6;
const HOT_PAGES_SHOWN = 3;
let directoriesAtRisk = false;
const byId = (id) => document.getElementById(id);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), className && { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS(byId("p99").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

const row = (...cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));

function scaled(value, step, units) {
  let unit = 0;
  for (; value >= 999.5 && unit + 1 < units.length; unit++) value /= step;
  return `${Number(value.toPrecision(3))} ${units[unit]}`.trim();
}

const size = (pages) => scaled(pages * PAGE_BYTES, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
const amount = (count) => scaled(count, 1000, ["", "k", "M", "G"]);
const delay = (microseconds) => scaled(microseconds, 1000, ["µs", "ms", "s"]);
const rate = (bytes) => scaled(bytes, 1000, ["B/s", "KB/s", "MB/s", "GB/s", "TB/s"]);
const percent = (share) => share > 0 && share < 0.01 ? "<1%" : `${Math.floor(100 * share)}%`;
const duration = (seconds) => seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
const known = (value, format) => value === null ? "–" : format(value);

function gauge(kind, share, label) {
  const fill = element("div", "fill");
  fill.style.width = `${100 * Math.min(share, 1)}%`;
  return element("div", `gauge ${kind}`, element("div", "track", fill), element("span", "", label));
}

function showHealth(level, text) {
  Object.assign(byId("health"), { className: `badge ${level}`, textContent: text });
}

function healthOf(status) {
  if (status.pages_lost) return ["bad", `${status.pages_lost} pages are lost: ${status.lost_regions.join(", ")}`];
  if (status.pages_corrupt) return ["bad", `Some pages are corrupt: ${status.corrupt_regions.join(", ")}`];
  if (status.pages_unavailable) {
    return ["bad", `${status.pages_unavailable} pages are unavailable: ${status.unavailable_regions.join(", ")}`];
  }
  const sick = status.servers.filter((server) => server.sickness);
  if (sick.length) return ["bad", sick.map(({ name, sickness }) => `${name} is sick: ${sickness.explanation}`).join("; ")];
  if (status.pages_short_of_copies) return ["warn", `${status.pages_short_of_copies} pages lack a second copy`];
  if (status.unconfirmed_servers.length) return ["warn", `Cannot hear ${status.unconfirmed_servers.join(", ")}`];
  if (status.missing_servers.length) return ["warn", `Missing: ${status.missing_servers.join(", ")}`];
  const throttled = status.servers.filter((server) => server.throttled).map(({ name }) => name);
  if (throttled.length) return ["warn", `Short of CPU time: ${throttled.join(", ")}`];
  if (directoriesAtRisk) return ["warn", "No directory or etcd member to spare"];
  if (status.pages_in_one_zone) return ["warn", `${status.pages_in_one_zone} pages have both copies in one zone`];
  if (status.reserve_missing_bytes) return ["warn", "The reserve for repairs is in use"];
  return ["good", "Every page has two copies"];
}

function drawTotals(status) {
  const latest = status.p99.at(-1);
  const totals = {
    "Accesses a second": amount(status.servers.reduce((sum, server) => sum + server.accesses_per_s, 0)),
    p99: latest?.age_s < 5 ? delay(latest.p99_us) : "–",
    Clients: status.hosts,
    Regions: status.regions,
    "Size of regions": size(status.pages),
    Free: known(status.free_bytes, (bytes) => size(bytes / PAGE_BYTES)),
  };
  byId("totals").replaceChildren(...Object.entries(totals).map(([name, value]) =>
    element("div", "", element("dt", "", name), element("dd", "", value))));
}

const waitCells = (waits) => waits ? [delay(waits.p99_us), percent(waits.share)] : ["–", "–"];

function drawJobs({ jobs, heaviest_job, held_up_job }) {
  const times = (slowdown) => `${slowdown.toFixed(1)}×`;
  byId("jobs").replaceChildren(...jobs.map((job) => row(job.name,
    gauge("load", job.load_share, percent(job.load_share)),
    known(job.reads_per_s, amount), known(job.writes_per_s, amount),
    known(job.read_bytes_per_s, rate), known(job.written_bytes_per_s, rate),
    known(job.own_waiting_share, percent), known(job.slowdown, times), waitCells(job.waits)[0])));
  byId("verdict").textContent = [
    !jobs.length && "No job has used the pool lately.",
    heaviest_job && `Most load: ${heaviest_job}.`,
    held_up_job && `Held up: ${held_up_job}.`,
  ].filter(Boolean).join(" ");
}

function drawTop(top) {
  drawJobs(top);
  byId("regions").replaceChildren(...top.regions.map(({ name, accesses_per_s, waits }) =>
    row(name, amount(accesses_per_s), ...waitCells(waits))));
  const pages = top.hot_pages.slice(0, HOT_PAGES_SHOWN).map((hot) =>
    `page ${hot.page} of ${hot.region} on ${hot.server}, ${amount(hot.accesses_per_s)} a second`);
  byId("hot").textContent = pages.length ? `Hottest pages: ${pages.join("; ")}.` : "";
}

function drawServers(servers, top) {
  const waits = new Map(top.servers.map((server) => [server.name, server.waits]));
  const busiest = Math.max(1, ...servers.map((server) => server.accesses_per_s));
  byId("servers").replaceChildren(...servers.map((server) => {
    const state = server.in_touch || server.state === "down" ? server.state : "silent";
    const held = `${(100 * server.fullness).toFixed(1)}%, ${size(server.copies)} of ${size(server.capacity_pages)}`;
    return row(server.name, element("span", `badge ${state}`, state), server.zone,
      gauge("fullness", server.fullness, server.capacity_pages ? held : "–"),
      gauge("load", server.accesses_per_s / busiest, amount(server.accesses_per_s)),
      ...waitCells(waits.get(server.name)));
  }));
}

function drainCard({ name, drain }) {
  const done = 1 - drain.copies_left / Math.max(drain.copies_total, drain.copies_left, 1);
  const facts = drain.safe_to_switch_off ? ["safe to switch off"] : [
    `${size(drain.copies_left)} left`,
    drain.rate && `at most ${rate(drain.rate)}`,
    drain.seconds_left && `${duration(drain.seconds_left)} to go`,
    drain.limit && `bound by ${drain.limit} at ${drain.limit_server}`,
    drain.paused && "paused",
    drain.blocked && `blocked: ${drain.blocked}`,
  ];
  const title = drain.replacement ? `Replacing ${name} with ${drain.replacement}` : `Draining ${name}`;
  return element("div", "", element("strong", "", title), `: ${facts.filter(Boolean).join(", ")}`,
    gauge("progress", done, percent(done)));
}

function drawMoves(status) {
  byId("drains").replaceChildren(...status.servers.filter((server) => server.drain).map(drainCard));
  const shown = status.moves.slice(0, MOVES_SHOWN);
  byId("moves").replaceChildren(...shown.map((move) =>
    row(`${move.from ?? "?"} → ${move.to ?? "?"}`, move.kind, move.region, `from page ${move.first_page}`, size(move.pages))));
  const more = status.moves_in_flight - shown.length;
  const { enabled, paused, active } = status.rebalance;
  byId("movement").textContent = [
    !status.moves_in_flight && "Nothing is moving.",
    more > 0 && `${more} more in flight.`,
    `Rebalancing is ${paused ? "paused" : active ? "at work" : enabled ? "on" : "off"}.`,
  ].filter(Boolean).join(" ");
}

function drawP99(samples) {
  const [left, right, top, bottom] = [62, 550, 10, 224];
  if (!samples.length) {
    byId("p99").replaceChildren(shape("text", { x: 280, y: 120, "text-anchor": "middle" }, "No accesses yet"));
    return;
  }
  const peak = Math.max(1, ...samples.map((sample) => sample.p99_us));
  const decade = 10 ** Math.floor(Math.log10(peak));
  const ceiling = decade * [1, 2, 4, 6, 8, 10].find((step) => step * decade >= peak);
  const span = [60, 120].find((seconds) => seconds >= samples[0].age_s) ?? 300;
  const x = (age) => right - (right - left) * Math.min(age / span, 1);
  const y = (value) => bottom - (bottom - top) * value / ceiling;
  const axes = [0, 0.25, 0.5, 0.75, 1].flatMap((share) => [
    shape("line", { x1: left, x2: right, y1: y(share * ceiling), y2: y(share * ceiling) }),
    shape("text", { x: left - 8, y: y(share * ceiling) + 4, "text-anchor": "end" }, share ? delay(share * ceiling) : "0"),
    shape("text", { x: x(share * span), y: bottom + 20, "text-anchor": share ? "middle" : "end" },
      share ? `${share * span} s ago` : "now"),
  ]);
  // Seconds without accesses leave a gap. "h0" makes a lone point visible.
  const trace = samples.map((sample, i) =>
    `${samples[i - 1]?.age_s - sample.age_s <= 2 ? "L" : "M"}${x(sample.age_s)} ${y(sample.p99_us)}h0`);
  byId("p99").replaceChildren(...axes, shape("path", { d: trace.join("") }));
}

function draw(status) {
  const main = document.querySelector("main");
  Object.assign(main, { hidden: !status.leads, className: "" });
  byId("leader").textContent = status.leader ? `Leading directory: ${status.leader}` : "No directory leads";
  if (!status.leads) return showHealth("warn", "This directory is a standby: open the leader's page");
  showHealth(...healthOf(status));
  drawTotals(status);
  drawServers(status.servers, status.top);
  drawTop(status.top);
  drawMoves(status);
  drawP99(status.p99);
}

async function refresh() {
  try {
    const reply = await fetch("status.json", { signal: AbortSignal.timeout(5000) });
    draw(await reply.json());
  } catch (problem) {
    document.querySelector("main").className = "stale";
    showHealth("bad", `The directory does not answer: ${problem.message}`);
  }
  setTimeout(refresh, 1000);
}

// Apart from the status, since it waits for machines that are down.
async function refreshDirectories() {
  try {
    const survey = await (await fetch("directories.json", { signal: AbortSignal.timeout(10000) })).json();
    const state = (isUp, text) => element("span", isUp ? "badge up" : "badge down", isUp ? text : "down");
    directoriesAtRisk = survey.directories_at_risk;
    byId("directories").replaceChildren(...survey.directories.map(({ name, address, runs, etcd_in_quorum }) =>
      row(name, address ?? "not in the leader's file", state(runs, "up"), state(etcd_in_quorum, "in quorum"))));
  } catch {
    byId("directories").replaceChildren();
  }
  setTimeout(refreshDirectories, 5000);
}

refresh();
refreshDirectories();
