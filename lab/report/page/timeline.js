// One run's bursts: a row for each job.

// The values of a job's `state` column, as page.cpp writes them.
const [KEPT, OVER_BOUND, FAILED, EXCUSED, LATE] = [0, 1, 2, 3, 4];

function describeBurst(job, k) {
  const remark = ["", ": over its bound", ": failed", ": excused by a fault", ": late"][job.state[k]];
  const lines = [
    `${job.name}, iteration ${job.iteration[k]}${remark}`,
    `began at ${plain(job.start[k])} s`,
    `took ${timeText(job.end[k] - job.start[k])}; alone, ${timeText(job.solo[job.step[k]])}`,
  ];
  if (job.state[k] !== EXCUSED) {
    lines.push(`${job.over_replay[k].toFixed(2)} \u00d7 replay, ${job.over_equal_share[k].toFixed(2)} \u00d7 equal share`);
  }
  return lines;
}

// An image with one line of pixels for each job, in two inks. A long run has far more bursts than the canvas can fill
// rectangles in a frame, so this adds up how much of each pixel they cover.
class Strips {
  constructor(width, rows, inks) {
    this.image = new ImageData(Math.max(1, width), Math.max(1, rows));
    this.inks = inks.map((ink) => colour(ink).match(/\w\w/g).map((digits) => parseInt(digits, 16)));
    this.coverage = inks.map(() => new Float32Array(this.image.width));
  }

  cover(ink, from, to) {
    const coverage = this.coverage[ink];
    for (let pixel = Math.max(0, Math.floor(from)); pixel < to && pixel < coverage.length; pixel++) {
      coverage[pixel] += Math.max(0, Math.min(to, pixel + 1) - Math.max(from, pixel));
    }
  }

  finishRow(row) {
    const [[first, second], [firstInk, secondInk], { data, width }] = [this.coverage, this.inks, this.image];
    for (let pixel = 0, at = 4 * row * width; pixel < width; pixel++, at += 4) {
      const total = first[pixel] + second[pixel];
      if (total === 0) continue;
      for (let part = 0; part < 3; part++) {
        data[at + part] = (first[pixel] * firstInk[part] + second[pixel] * secondInk[part]) / total;
      }
      data[at + 3] = 255 * total;
    }
    for (const coverage of this.coverage) coverage.fill(0);
  }

  toCanvas() {
    const canvas = element("canvas", { width: this.image.width, height: this.image.height });
    canvas.getContext("2d").putImageData(this.image, 0, 0);
    return canvas;
  }
}

class Timeline extends Chart {
  constructor(parent, run, timeWindow) {
    super(parent, `The bursts of each job in ${run.label}`);
    Object.assign(this, { run, timeWindow, top: run.faults.length ? 20 : 4 });
    this.showCrossing("");
    timeWindow.attach(this);
  }

  // Keeps the jobs that cross the link of this name, or all of them for "".
  showCrossing(name) {
    const link = this.run.links.find((candidate) => candidate.name === name);
    this.rows = name === "" ? this.run.jobs.map((_, index) => index) : (link?.jobs ?? []);
    this.rowHeight = Math.max(2, Math.min(24, Math.floor(420 / this.rows.length)));
  }

  draw() {
    this.begin(this.rows.length * this.rowHeight, this.timeWindow.range);
    this.xAxis();
    this.drawNames();
    this.clipped(() => {
      this.drawFaults();
      this.drawBursts();
    });
  }

  drawNames() {
    const every = Math.ceil(13 / this.rowHeight);
    for (let row = 0; row < this.rows.length; row += every) {
      const letters = [...this.run.jobs[this.rows[row]].name];
      let name = letters.slice(0, 20).join("");
      // Copies of a job differ at the end of their names, so the middle goes.
      for (let head = 8; head > 0 && this.pen.measureText(name).width > this.left - 8; head--) {
        name = `${letters.slice(0, head).join("")}\u2026${letters.slice(-3).join("")}`;
      }
      this.label(name, this.left - 8, Math.max(6, this.top + (row + 0.5) * this.rowHeight), "right");
    }
  }

  drawFaults() {
    let labelledTo = -Infinity;
    for (const fault of this.run.faults) {
      if (fault.until < this.x0 || fault.at > this.x1) continue;
      const from = Math.max(this.left, this.x(fault.at));
      const width = Math.max(2, Math.min(this.right, this.x(fault.until)) - from);
      Object.assign(this.pen, { fillStyle: colour("fault"), globalAlpha: 0.2 });
      this.rows.forEach((job, row) => {
        if (fault.jobs.has(job)) this.pen.fillRect(from, this.top + row * this.rowHeight, width, this.rowHeight);
      });
      this.pen.globalAlpha = 1;
      this.pen.fillRect(from, this.top - 4, width, 3);
      if (from > labelledTo) {
        this.label(fault.action, from, this.top - 12, "left", "fault");
        labelledTo = from + this.pen.measureText(fault.action).width + 6;
      }
    }
  }

  drawBursts() {
    const gap = this.rowHeight >= 4 ? Math.round(this.rowHeight / 4) : 0;
    const topOf = (row) => this.top + row * this.rowHeight + (gap >> 1);
    const strips = new Strips(Math.ceil((this.right - this.left) * devicePixelRatio), this.rows.length, ["needed", "lost"]);
    const column = (time) => (this.x(time) - this.left) * devicePixelRatio;
    const marked = [];
    this.rows.forEach((index, row) => {
      const job = this.run.jobs[index];
      for (let k = lowerBound(job.end, this.x0); k < job.end.length && job.start[k] <= this.x1; k++) {
        if (job.state[k] !== KEPT && job.state[k] !== LATE) {
          marked.push({ row, job, k });
          continue;
        }
        const start = column(job.start[k]);
        const needed = Math.max(start + 0.3, column(Math.min(job.end[k], job.start[k] + job.solo[job.step[k]])));
        strips.cover(0, start, needed);
        strips.cover(1, needed, column(job.end[k]));
      }
      strips.finishRow(row);
    });
    const image = strips.toCanvas();
    this.pen.imageSmoothingEnabled = false;
    for (let row = 0; row < this.rows.length; row++) {
      this.pen.drawImage(image, 0, row, image.width, 1, this.left, topOf(row), image.width / devicePixelRatio, this.rowHeight - gap);
    }

    const [excused, broken] = [colour("excused"), colour("broken")];
    for (const { row, job, k } of marked) {
      const left = this.x(Math.max(job.start[k], this.x0));
      this.pen.fillStyle = job.state[k] === EXCUSED ? excused : broken;
      this.pen.fillRect(left, topOf(row), Math.max(1.5, this.x(Math.min(job.end[k], this.x1)) - left), this.rowHeight - gap);
    }
  }

  describe(x, y) {
    const [time, slack] = [this.valueAt(x), this.valueAt(x + 2) - this.valueAt(x)];
    const index = this.rows[Math.floor((y - this.top) / this.rowHeight)];
    const faults = this.run.faults
      .filter((fault) => fault.at - slack <= time && time <= fault.until + slack && (y < this.top || fault.jobs.has(index)))
      .map((fault) => fault.text);
    if (index === undefined) return faults;
    const job = this.run.jobs[index];
    const k = lowerBound(job.end, time - slack);
    return [...(job.start[k] <= time + slack ? describeBurst(job, k) : [job.name]), ...faults];
  }
}
