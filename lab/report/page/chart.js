// What every chart shares: a canvas with axes, a tooltip, and the window of time that zooming moves.

const byId = (id) => document.getElementById(id);

// Strings among the children become text nodes, so a name can never turn into markup.
function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

const rootStyle = getComputedStyle(document.documentElement);
const colour = (name) => rootStyle.getPropertyValue(`--${name}`);
const runColour = (run) => `run${run.index % 6}`;

function runName(tag, run) {
  return element(tag, {}, element("i", { style: `background: var(--${runColour(run)})` }), run.label);
}

const plain = (value) => String(Number(value.toPrecision(10)));
const greatest = (values, least) => values.reduce((most, value) => (value > most ? value : most), least);

function timeText(seconds) {
  const [unit, factor] = seconds >= 1 || seconds === 0 ? ["s", 1] : seconds >= 1e-3 ? ["ms", 1e3] : ["\u00b5s", 1e6];
  return `${Number((seconds * factor).toPrecision(4))} ${unit}`;
}

// The first index whose value is at least `value`.
function lowerBound(sorted, value) {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (sorted[middle] < value) low = middle + 1;
    else high = middle;
  }
  return low;
}

function roundTicks(from, to, count, minStep = 0) {
  const rough = (to - from) / count;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = Math.max(minStep, power * [1, 2, 5, 10].find((multiple) => multiple * power >= rough));
  const ticks = [];
  for (let n = Math.ceil(from / step); n * step <= to + step * 1e-9; n++) ticks.push(n * step);
  return ticks;
}

class Chart {
  static all = [];
  left = 72;
  top = 10;

  // A subclass gives draw(), and describe(x, y) for the tooltip.
  constructor(parent, description) {
    this.canvas = element("canvas", { role: "img", ariaLabel: description });
    this.pen = this.canvas.getContext("2d");
    parent.append(this.canvas);
    this.canvas.addEventListener("pointermove", (event) => this.showTooltip(event));
    this.canvas.addEventListener("pointerleave", () => (byId("tooltip").hidden = true));
    Chart.all.push(this);
  }

  showTooltip(event) {
    const tooltip = byId("tooltip");
    const inside = !event.buttons && event.offsetX >= this.left && event.offsetX <= this.right;
    const lines = inside ? this.describe(event.offsetX, event.offsetY) : [];
    tooltip.hidden = lines.length === 0;
    tooltip.textContent = lines.join("\n");
    tooltip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 20))}px`;
    tooltip.style.top = `${Math.min(event.clientY + 16, innerHeight - tooltip.offsetHeight - 4)}px`;
  }

  // Clears the canvas for a plot `height` pixels high, with these ranges.
  begin(height, [x0, x1], [y0, y1] = [0, 1]) {
    const width = this.canvas.clientWidth;
    this.right = width - 22;
    this.bottom = this.top + height;
    this.canvas.style.height = `${this.bottom + 24}px`;
    this.canvas.width = width * devicePixelRatio;
    this.canvas.height = (this.bottom + 24) * devicePixelRatio;
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.font = "11px system-ui, sans-serif";
    this.pen.textBaseline = "middle";
    Object.assign(this, { x0, x1, y0, y1 });
  }

  x(value) {
    return this.left + ((value - this.x0) / (this.x1 - this.x0)) * (this.right - this.left);
  }
  y(value) {
    return this.bottom - ((value - this.y0) / (this.y1 - this.y0)) * (this.bottom - this.top);
  }
  valueAt(x) {
    return this.x0 + ((x - this.left) / (this.right - this.left)) * (this.x1 - this.x0);
  }

  label(text, x, y, align, ink = "faint") {
    Object.assign(this.pen, { fillStyle: colour(ink), textAlign: align });
    this.pen.fillText(text, x, y);
  }

  xAxis(text = (tick) => `${plain(tick)} s`, minStep = 0) {
    for (const tick of roundTicks(this.x0, this.x1, Math.max(2, (this.right - this.left) / 70), minStep)) {
      this.pen.fillStyle = colour("grid");
      this.pen.fillRect(Math.round(this.x(tick)), this.top, 1, this.bottom - this.top + 4);
      this.label(text(tick), this.x(tick), this.bottom + 14, "center");
    }
  }

  yAxis(text) {
    for (const tick of roundTicks(this.y0, this.y1, (this.bottom - this.top) / 28)) {
      this.pen.fillStyle = colour("grid");
      this.pen.fillRect(this.left, Math.round(this.y(tick)), this.right - this.left, 1);
      this.label(text(tick), this.left - 8, this.y(tick), "right");
    }
  }

  clipped(paint) {
    this.pen.save();
    this.pen.beginPath();
    this.pen.rect(this.left, 0, this.right - this.left, this.bottom + 2);
    this.pen.clip();
    paint();
    this.pen.restore();
  }

  trace(points) {
    this.pen.beginPath();
    for (const [x, y] of points) this.pen.lineTo(this.x(x), this.y(y));
  }

  line(points, ink, dash = []) {
    this.clipped(() => {
      Object.assign(this.pen, { strokeStyle: colour(ink), lineWidth: 1.6, lineJoin: "round" });
      this.pen.setLineDash(dash);
      this.trace(points);
      this.pen.stroke();
    });
  }

  area(outline, ink) {
    this.clipped(() => {
      Object.assign(this.pen, { fillStyle: colour(ink), globalAlpha: 0.13 });
      this.trace(outline);
      this.pen.fill();
    });
  }
}

// The stretch of the run that the timelines and the link charts show.
class TimeWindow {
  charts = [];

  constructor(end) {
    Object.assign(this, { end, range: [0, end] });
  }

  get span() {
    return this.range[1] - this.range[0];
  }

  show(from, span) {
    span = Math.min(this.end, Math.max(1e-4, span));
    from = Math.max(0, Math.min(this.end - span, from));
    this.range = [from, from + span];
    const digits = Math.max(1, 2 - Math.floor(Math.log10(span)));
    byId("window").value = `${from.toFixed(digits)} s to ${(from + span).toFixed(digits)} s`;
    this.frame ||= requestAnimationFrame(() => {
      this.frame = 0;
      for (const chart of this.charts) chart.draw();
    });
  }

  zoom(factor, around = this.range[0] + this.span / 2) {
    factor = Math.max(factor, 1e-4 / this.span);
    this.show(around - (around - this.range[0]) * factor, this.span * factor);
  }

  // Makes the chart follow this window, and move it.
  attach(chart) {
    const canvas = chart.canvas;
    let grabbed = null;
    this.charts.push(chart);
    canvas.className = "movable";
    canvas.addEventListener("pointerdown", (event) => {
      grabbed = { x: event.clientX, from: this.range[0] };
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("lostpointercapture", () => (grabbed = null));
    const secondsIn = (pixels) => (pixels * this.span) / (chart.right - chart.left);
    canvas.addEventListener("pointermove", (event) => {
      if (grabbed) this.show(grabbed.from - secondsIn(event.clientX - grabbed.x), this.span);
    });
    canvas.addEventListener("dblclick", (event) => this.zoom(event.shiftKey ? 2 : 0.5, chart.valueAt(event.offsetX)));
    const onWheel = (event) => {
      if (event.ctrlKey || event.metaKey) this.zoom(Math.exp(event.deltaY / 300), chart.valueAt(event.offsetX));
      else if (Math.abs(event.deltaX) > Math.abs(event.deltaY)) this.show(this.range[0] + secondsIn(event.deltaX), this.span);
      else return;
      event.preventDefault();
    };
    canvas.addEventListener("wheel", onWheel, { passive: false });
  }
}
