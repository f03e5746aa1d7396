// Iterations' slowdowns, bursts against their bound, and links.

class IterationPlot extends Chart {
  constructor(parent, runs) {
    super(parent, "The slowdown of each iteration");
    this.runs = runs;
    this.showJob("");
  }

  // The job of this name, or all of them for "". Iterations that a fault touched are left out.
  showJob(name) {
    this.series = this.runs.map((run) => {
      const byIteration = [];
      for (const job of run.jobs.filter((candidate) => name === "" || candidate.name === name)) {
        job.iteration.forEach((iteration, k) => {
          if (job.state[k] === FAILED || job.state[k] === EXCUSED) return;
          const took = job.end[k] - job.compute_start[k];
          const slowdown = took / Math.max(1e-7, job.compute[job.step[k]] + job.solo[job.step[k]]);
          const point = (byIteration[iteration] ??= { iteration, workers: 0, mean: 0, least: slowdown, most: slowdown });
          point.workers += job.workers;
          point.mean += ((slowdown - point.mean) * job.workers) / point.workers;
          point.least = Math.min(point.least, slowdown);
          point.most = Math.max(point.most, slowdown);
        });
      }
      // Only the quickest jobs reach the last iterations, and their mean would pass for a gain.
      const points = Object.values(byIteration);
      const most = greatest(points.map((point) => point.workers), 0);
      while (points.at(-1)?.workers < most / 2) points.pop();
      return { run, byIteration, points };
    });
  }

  draw() {
    const all = this.series.flatMap((series) => series.points);
    const last = greatest(all.map((point) => point.iteration), 1);
    // One wild iteration must not flatten the means, so the band may run off the top.
    const highest = (field) => greatest(all.map((point) => point[field]), 1.05);
    const top = Math.min(highest("most"), 2 * highest("mean") - 1);
    const bottom = -greatest(all.map((point) => -point.mean), -1);
    const margin = 0.06 * (top - bottom);
    this.begin(230, [0, last], [bottom - margin, top + margin]);
    this.xAxis(plain, 1);
    this.yAxis((tick) => `${plain(tick)}\u00d7`);
    const curve = (points, field) => points.map((point) => [point.iteration, point[field]]);
    for (const { run, points } of this.series) {
      this.area([...curve(points, "most"), ...curve(points, "least").reverse()], runColour(run));
    }
    this.line([[0, 1], [last, 1]], "faint", [5, 4]);
    for (const { run, points } of this.series) this.line(curve(points, "mean"), runColour(run));
  }

  describe(x) {
    const iteration = Math.round(this.valueAt(x));
    const lines = this.series.flatMap(({ run, byIteration }) => {
      const point = byIteration[iteration];
      return point ? [`${run.label}: ${point.mean.toFixed(3)} \u00d7 the time alone`] : [];
    });
    return [`iteration ${iteration}`, ...lines];
  }
}

class BoundPlot extends Chart {
  left = 44;

  constructor(parent, run, report, onPick) {
    super(parent, `Each burst of ${run.label} over its fair-share time`);
    Object.assign(this, { run, report });
    this.showRatio("over_equal_share");
    this.canvas.addEventListener("click", (event) => {
      const found = this.nearest(event.offsetX, event.offsetY);
      if (found) onPick(found.job.start[found.k]);
    });
  }

  // All runs get one scale. It ends at four times the bound, and what lies beyond is drawn on the edge.
  showRatio(field) {
    const shown = (job) => job[field].filter((_, k) => job.state[k] !== EXCUSED);
    const worst = this.report.runs.flatMap((run) => run.jobs.map((job) => greatest(shown(job), 0)));
    this.field = field;
    this.ceiling = 1.1 * Math.min(4 * this.report.bound, greatest(worst, this.report.bound));
  }

  forEachDot(visit) {
    for (const job of this.run.jobs) {
      job[this.field].forEach((ratio, k) => {
        if (job.state[k] !== EXCUSED) visit(this.x(job.start[k]), this.y(Math.max(0, Math.min(ratio, this.ceiling))), job, k);
      });
    }
  }

  draw() {
    const { bound, end } = this.report;
    this.begin(200, [0, end], [0, this.ceiling]);
    this.xAxis();
    this.yAxis((tick) => `${plain(tick)}\u00d7`);
    const size = this.run.jobs.reduce((count, job) => count + job.end.length, 0) > 5000 ? 1.5 : 3;
    const over = [];
    Object.assign(this.pen, { fillStyle: colour(runColour(this.run)), globalAlpha: 0.55 });
    this.forEachDot((x, y, job, k) => {
      if (job[this.field][k] > bound) over.push([x, y]);
      else this.pen.fillRect(x - size / 2, y - size / 2, size, size);
    });
    Object.assign(this.pen, { fillStyle: colour("broken"), globalAlpha: 1 });
    for (const [x, y] of over) this.pen.fillRect(x - 2, y - 2, 4, 4);
    this.line([[0, bound], [end, bound]], "broken", [5, 4]);
    this.label(`bound: ${bound}\u00d7`, this.right - 2, this.y(bound) - 9, "right", "broken");
  }

  nearest(atX, atY) {
    let [found, least] = [null, 12 ** 2];
    this.forEachDot((x, y, job, k) => {
      const distance = (x - atX) ** 2 + (y - atY) ** 2;
      if (distance < least) [found, least] = [{ job, k }, distance];
    });
    return found;
  }

  describe(x, y) {
    const found = this.nearest(x, y);
    return found ? describeBurst(found.job, found.k) : [];
  }
}

class LinkPlot extends Chart {
  // `measure` has the samples' `field`, a `title`, the `text` of a value, and the axis's `least` reach.
  constructor(parent, runs, timeWindow, measure) {
    parent.append(element("h3", {}, measure.title));
    super(parent, measure.title);
    Object.assign(this, { runs, timeWindow, measure });
    timeWindow.attach(this);
  }

  showLink(name) {
    this.series = this.runs.flatMap((run) => run.links.filter((link) => link.name === name).map((link) => ({ run, link })));
    this.ceiling = greatest(this.series.flatMap(({ link }) => link[this.measure.field]), this.measure.least);
  }

  draw() {
    this.begin(110, this.timeWindow.range, [0, this.ceiling]);
    this.xAxis();
    this.yAxis(this.measure.text);
    for (const { run, link } of this.series) {
      // A sample covers the time since the one before it.
      const steps = [];
      for (let k = lowerBound(link.time, this.x0); k < link.time.length && (link.time[k - 1] ?? 0) <= this.x1; k++) {
        const value = link[this.measure.field][k];
        steps.push([link.time[k - 1] ?? 0, value], [link.time[k], value]);
      }
      if (steps.length) this.area([[steps[0][0], 0], ...steps, [steps.at(-1)[0], 0]], runColour(run));
      this.line(steps, runColour(run));
    }
  }

  describe(x) {
    const time = this.valueAt(x);
    const lines = this.series.flatMap(({ run, link }) => {
      const k = lowerBound(link.time, time);
      if (k === link.time.length) return [];
      const drops = link.drops[k] ? `, ${link.drops[k]} packets dropped` : "";
      return [`${run.label}: ${this.measure.text(link[this.measure.field][k])}${drops}`];
    });
    return [`${time.toFixed(3)} s`, ...lines];
  }
}
