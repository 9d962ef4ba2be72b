"use strict";

// Plots draws a view's plots, on one axis of time. Dragging zooms them all, and a double click undoes that.
const Plots = (() => {
  const seconds = (v) => `${+v.toFixed(2)} s`;
  const percent = (v) => `${+v.toFixed(1)}%`;
  const count = (v) => v.toLocaleString("en", { maximumFractionDigits: v < 10 ? 1 : 0 });

  // Each line is the name of a series in the view, its label and its colour. The last is the one that matters,
  // and is drawn on top, so that it shows where the lines coincide.
  const charts = [
    { title: "A payment's wait", height: 190, unit: seconds, labelled: true,
      lines: [["typical", "typical", "--soft"], ["slowest", "slowest", "--line"]] },
    { title: "Time between blocks", height: 140, unit: seconds, lines: [["gap", "gap", "--line"]] },
    { title: "Readiness, and the quorum", height: 140, unit: percent, ofPower: true,
      lines: [["signing", "signers", "--old"], ["synced", "state", "--line"], ["ready", "new set", "--new"]] },
    { title: "Transactions a second", height: 140, unit: count, lines: [["rate", "saved", "--line"]] },
  ];

  const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name).trim();
  const font = (scale = 1) => `${11 * scale}px Inter, system-ui, sans-serif`;
  let plots; // the latest from the view
  let zoom = null;

  function clock(t) {
    if (!plots.origin) return new Date(t * 1000).toLocaleTimeString([], { hourCycle: "h23" });
    const since = Math.max(0, Math.round(t - plots.origin));
    return `${Math.floor(since / 60)}:${String(since % 60).padStart(2, "0")}`;
  }

  // Times count from the origin, so that the axis's ticks fall on round numbers.
  const x = (t) => t - plots.origin;

  function extent() {
    const times = charts.flatMap((chart) => chart.lines.map(([key]) => plots[key].t ?? [])).filter((t) => t.length);
    const from = times.length ? Math.min(...times.map((t) => t[0])) : Date.now() / 1000;
    return [x(from), x(Math.max(from + 10, ...times.map((t) => t.at(-1))))];
  }

  function annotate(u, chart) {
    const { ctx, bbox } = u, ratio = uPlot.pxRatio, right = bbox.left + bbox.width;
    const at = (t) => u.valToPos(x(t), "x", true);
    const dashed = (x0, y0, x1, y1) => {
      ctx.setLineDash([3 * ratio, 3 * ratio]);
      ctx.beginPath(); ctx.moveTo(x0, y0); ctx.lineTo(x1, y1); ctx.stroke();
    };
    // A label takes the first row in which it covers no other.
    const labels = [], taken = [];
    const label = ({ text, from, firstRow, ink }) => {
      if (from > right) return;
      const width = ctx.measureText(text).width + 8 * ratio;
      const left = Math.min(Math.max(from, bbox.left), right - width);
      let row = firstRow;
      while (taken.some((t) => t.row === row && left < t.left + t.width && t.left < left + width)) row++;
      taken.push({ row, left, width });
      if (row >= 6) return;
      const where = [text, left + 4 * ratio, bbox.top + (row * 14 - 12) * ratio];
      ctx.fillStyle = colour(ink);
      ctx.strokeText(...where);
      ctx.fillText(...where);
    };

    ctx.save();
    ctx.beginPath(); ctx.rect(bbox.left, 0, bbox.width, bbox.top + bbox.height); ctx.clip();
    Object.assign(ctx, { font: font(ratio), textAlign: "left", textBaseline: "top", lineWidth: ratio });
    ctx.strokeStyle = colour("--soft");
    for (const mark of plots.marks ?? []) {
      if (at(mark.from) < bbox.left || (mark.minor && !chart.labelled)) continue;
      dashed(at(mark.from), chart.labelled ? bbox.top - 12 * ratio : bbox.top, at(mark.from), bbox.top + bbox.height);
      labels.push({ text: mark.label, from: at(mark.from), firstRow: 0, ink: mark.minor ? "--soft" : "--ink" });
    }
    if (chart.ofPower) {
      const quorum = u.valToPos(200 / 3, "y", true);
      dashed(bbox.left, quorum, right, quorum);
    }
    ctx.fillStyle = colour("--bad");
    for (const fault of plots.faults ?? []) {
      const from = at(fault.from), to = fault.to ? at(fault.to) : from;
      if (to < bbox.left) continue;
      ctx.globalAlpha = 0.08;
      ctx.fillRect(from, bbox.top, to - from, bbox.height);
      ctx.globalAlpha = chart.labelled ? 0.6 : 0.3;
      ctx.fillRect(from, bbox.top, ratio, bbox.height);
      ctx.globalAlpha = 1;
      labels.push({ text: fault.label, from, firstRow: 1, ink: "--bad" });
    }
    // Labels come last, each with a halo, so that no line runs through one.
    ctx.setLineDash([]);
    Object.assign(ctx, { strokeStyle: colour("--card"), lineWidth: 3 * ratio, lineJoin: "round" });
    if (chart.labelled) labels.forEach(label);
    ctx.restore();
  }

  // The legend shows the value nearest to the cursor or, with no cursor, none.
  function nearest(u, series, hovered) {
    const values = u.data[series];
    for (let d = 0; d < 8; d++) {
      for (const i of [hovered - d, hovered + d]) if (values[i] != null) return i;
    }
    return hovered;
  }

  function create(chart, into) {
    const card = into.appendChild(document.createElement("section"));
    card.className = "card";
    chart.card = card;
    const heading = card.appendChild(document.createElement("h2"));
    heading.textContent = chart.title;
    if (chart.labelled) heading.appendChild(document.createElement("small")).textContent = plots.wait_note;
    const frame = card.appendChild(document.createElement("div"));
    const axis = { stroke: () => colour("--soft"), font: font(), ticks: { show: false }, grid: { stroke: () => colour("--rule"), width: 1 } };

    chart.plot = new uPlot({
      width: frame.clientWidth, height: chart.height, padding: [chart.labelled ? 20 : 10, 24, 0, 0],
      cursor: { sync: { key: "time" }, y: false, drag: { setScale: false }, dataIdx: nearest, bind: { dblclick: () => () => zoomTo(null) } },
      scales: {
        x: { time: false, range: () => zoom ?? extent() },
        y: { range: (_, __, most) => [0, chart.ofPower ? 102 : (most || 1) * (chart.labelled ? 1.5 : 1.2)] },
      },
      axes: [
        { ...axis, size: 24, space: 80, grid: { show: false }, values: (_, ticks) => ticks.map((t) => clock(t + plots.origin)),
          incrs: [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400, 604800] },
        { ...axis, size: 46, space: 28, values: (_, ticks) => ticks.map(chart.unit) },
      ],
      series: [{}, ...chart.lines.map(([, label, name], i) => ({
        label, stroke: () => colour(name), width: 1.5, spanGaps: true, points: { show: false },
        fill: i < chart.lines.length - 1 || chart.ofPower ? undefined : () => colour(name) + "1a",
        value: (_, v) => (v == null ? "" : chart.unit(v)),
      }))],
      legend: { markers: { width: 0, fill: (u, i) => u.series[i].stroke() } },
      hooks: {
        draw: [(u) => annotate(u, chart)],
        setSelect: [(u) => {
          const { left, width } = u.select;
          u.setSelect({ width: 0, height: 0 }, false);
          if (width > 4 && u.cursor.event) zoomTo([u.posToVal(left, "x"), u.posToVal(left + width, "x")]);
        }],
      },
    }, [[], ...chart.lines.map(() => [])], frame);
    new ResizeObserver(() => chart.plot.setSize({ width: frame.clientWidth, height: chart.height })).observe(frame);
  }

  function redraw() {
    // A chain whose only transactions are heartbeats has no waits to show.
    charts[0].card.hidden = !plots.slowest.t?.length;
    for (const chart of charts) {
      chart.plot.setData(uPlot.join(chart.lines.map(([key]) => [(plots[key].t ?? []).map(x), plots[key].v ?? []])));
    }
  }

  function zoomTo(range) {
    zoom = range;
    queueMicrotask(redraw);
  }

  function draw(latest, into) {
    plots = latest;
    if (!charts[0].plot) {
      charts.forEach((chart) => create(chart, into));
      matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redraw);
    }
    redraw();
  }

  return { draw, charts };
})();
