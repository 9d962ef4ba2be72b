"use strict";

// Names come from strangers, so text only ever enters the page as text.
function el(tag, properties, ...children) {
  const { state, ...rest } = properties;
  const element = Object.assign(document.createElement(tag), rest);
  if (state) element.dataset.state = state;
  element.append(...children);
  return element;
}

const byId = (id) => document.getElementById(id);
const share = (power, total) => `${Math.floor((1000 * power) / (total || 1)) / 10}%`;
const present = (v) => v.state === "signing" || v.state === "ready" || v.state === "retired";

// fill redraws a part of the page only if it has changed, and keeps its lists scrolled as they were.
const drawn = new Map();
function fill(part, items, draw) {
  const text = JSON.stringify(items);
  if (drawn.get(part) === text) return;
  drawn.set(part, text);
  const scrolled = [...part.querySelectorAll(".members")].map((list) => list.scrollTop);
  part.replaceChildren(...(items ?? []).flatMap(draw));
  part.querySelectorAll(".members").forEach((list, i) => (list.scrollTop = scrolled[i] ?? 0));
}

// A set is a bar of its power, filled from the left by those present, and a list that starts with those who are not.
function side(set, age) {
  const card = el("section", { className: `card ${age}` }, el("h2", {}, set.title, el("small", {}, set.note)));
  if (!set.total_power) return card;
  const here = set.validators.filter(present), absent = set.validators.filter((v) => !present(v));
  const about = (v) => `${v.name}: ${v.state}, power ${v.power.toLocaleString("en")} (${share(v.power, set.total_power)})\n${v.address}`;
  const tick = (power, text) => el("i", { style: `right: ${100 - (100 * power) / set.total_power}%` }, text);

  const bar = el("div", { className: "power", role: "img", ariaLabel: set.note },
    ...[...here, ...absent].map((v) => el("span", {
      state: v.state, title: about(v),
      style: `flex-grow: ${v.power}; --seam: ${Math.min(2, (60 * v.power) / set.total_power)}px`,
    })));
  if (set.validators[0].state !== "retired") bar.append(tick(set.quorum_power, "⅔ quorum"));
  if (set.margin_power) bar.append(tick(set.margin_power, set.margin_power > 0.85 * set.total_power ? "opens at once" : ""));

  card.append(bar, el("ul", { className: "members" }, ...[...absent, ...here].map((v) =>
    el("li", { state: v.state, title: about(v) },
      el("span", { className: "name" }, v.name),
      el("span", {}, (present(v) ? "" : `${v.state} · `) + share(v.power, set.total_power))))));
  return card;
}

function chips(section, items, word) {
  section.hidden = !items?.length;
  if (section.hidden) return;
  section.querySelector("h2 small").textContent = `${items.filter((chip) => chip.tone === "good").length} of ${items.length} ${word}`;
  fill(section.querySelector("ul"), items, (chip) =>
    el("li", { className: chip.tone, title: `${chip.name}: ${chip.detail}`, style: `--progress: ${100 * chip.progress}%` },
      el("b", { className: "name" }, chip.name), el("em", {}, chip.state), el("small", {}, chip.detail)));
}

function signers(section, rows) {
  section.hidden = !rows?.length;
  fill(section.querySelector("tbody"), rows, (v) =>
    el("tr", { state: v.state, title: v.address },
      el("td", {}, el("span", { className: "name" }, v.name), el("em", {}, v.note)),
      ...[v.power, v.missed, v.paid, v.owed].map((figure) => el("td", {}, figure))));
}

function announce(badge, tone, notices) {
  Object.assign(byId("badge"), { textContent: badge, className: tone });
  fill(byId("notices"), notices, (text) => el("p", {}, text));
}

function render(view) {
  byId("title").textContent = view.title;
  if (byId("headline").textContent !== view.headline) byId("headline").textContent = view.headline;
  announce(view.badge, view.tone, view.notices);
  fill(byId("steps"), view.steps, (step) =>
    el("li", { className: `${step.reached ? "reached" : ""} ${step.current ? "current" : ""}` }, step.name));
  fill(byId("tiles"), view.tiles, (tile) =>
    el("div", { className: `card ${tile.tone}` }, el("span", {}, tile.label), el("b", {}, tile.value), el("span", {}, tile.note)));
  fill(byId("handovers"), view.handovers, (pair) => [side(pair.old, "old"), side(pair.new, "new")]);
  signers(byId("signers"), view.signers);
  chips(byId("links"), view.links, "following");
  chips(byId("nodes"), view.nodes, "ready");
  if (view.plots) Plots.draw(view.plots, byId("plots"));
}

async function follow() {
  let view;
  try {
    view = await (await fetch("view.json", { signal: AbortSignal.timeout(10_000) })).json();
  } catch {
    announce("Not live", "bad", ["The server has gone, and this is the last that it said. If it was a rehearsal, see its report.html."]);
  }
  setTimeout(follow, 1000);
  if (view) render(view);
}

const saved = JSON.parse(byId("view").textContent);
if (saved) render(saved);
else follow();
