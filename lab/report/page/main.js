// Fills the page from its data.

function readReport() {
  const report = JSON.parse(byId("data").textContent);
  report.runs.forEach((run, index) => {
    run.index = index;
    for (const verdict of run.verdicts) verdict.outcome = verdict.outcome.toLowerCase();
    for (const fault of run.faults) fault.jobs = new Set(fault.jobs);
  });
  return report;
}

function fillTable(id, runs, rows) {
  const row = ([heading, ...cells]) =>
    element("tr", {}, element("th", { scope: "row" }, heading), ...cells.map((cell) => element("td", {}, cell)));
  const body = element("tbody", {});
  for (const cells of rows) body.append(row(cells));
  byId(id).append(element("thead", {}, element("tr", {}, element("th", {}), ...runs.map((run) => runName("th", run)))), body);
}

// `choices` are [value, text].
function fillSelect(id, choices, onChange) {
  for (const [value, text] of choices) byId(id).add(new Option(text, value));
  byId(id).addEventListener("change", () => onChange(byId(id).value));
}

const namesOf = (things) => [...new Set(things.map((thing) => thing.name))];
const slowdownText = (value) => value?.toFixed(3) ?? "\u2013";
const verdictWord = (outcome, text) => element("p", { className: `verdict ${outcome}` }, text);

function showSummary({ title, subtitle, warnings, promises, figures, runs }) {
  document.title = `${title}: Taketurns report`;
  byId("title").textContent = title;
  byId("subtitle").textContent = subtitle;
  byId("warnings").append(...warnings.map((warning) => element("li", {}, warning)));
  for (const run of runs) {
    const count = (outcome) => run.verdicts.filter((verdict) => verdict.outcome === outcome).length;
    const outcome = count("broken") ? "broken" : "kept";
    // A steady state that leaves out workers must not pass for the cluster's figure.
    const isPartial = run.part_of_workers < 1;
    const slowdown = [
      element("strong", {}, slowdownText(isPartial ? run.whole_run_slowdown : run.slowdown)),
      element("span", { className: "note" }, `${isPartial ? "whole-run" : "steady"} slowdown; 1 is perfect`),
    ];
    const coverage = isPartial
      ? `Steady state, of only ${Math.floor(100 * run.part_of_workers)}% of the workers: ${slowdownText(run.slowdown)}`
      : `Whole run: ${slowdownText(run.whole_run_slowdown)}`;
    const tally = ["broken", "kept", "untested"].filter(count).map((each) => `${count(each)} ${each}`);
    const kept = verdictWord(outcome, `Promises: ${tally.join(", ")}`);
    const headline = element("div", { className: "headline" }, runName("h3", run), element("p", {}, ...slowdown), element("p", { className: "coverage" }, coverage), kept);
    if (run.baseline_remark) headline.append(element("p", { className: "note" }, run.baseline_remark));
    byId("headlines").append(headline);
  }

  const verdictCell = ({ outcome, details }) => {
    const [evidence, ...more] = details.map((line) => element("p", { className: "note" }, line));
    const folded = more.length > 1 ? [element("details", {}, element("summary", {}, "details"), ...more)] : more;
    return element("div", {}, verdictWord(outcome, outcome), evidence, ...folded);
  };
  fillTable("promises", runs, promises.map((promise, k) => [promise, ...runs.map((run) => verdictCell(run.verdicts[k]))]));
  fillTable("figures", runs, figures);
  const slowdowns = runs.map((run) => new Map(run.jobs.map((job) => [job.name, `${slowdownText(job.whole_run_slowdown)} / ${slowdownText(job.slowdown)}`])));
  const jobNames = namesOf(runs.flatMap((run) => run.jobs));
  fillTable("jobs", runs, jobNames.map((name) => [name, ...slowdowns.map((each) => each.get(name) ?? "\u2013")]));
}

const SHOWN_AT_EACH_END = 4;

function showSavings({ runs }) {
  const compared = runs.filter((run) => run.savings);
  byId("savings").hidden = compared.length === 0;
  const widest = greatest(compared.flatMap((run) => run.savings.jobs.map((job) => Math.abs(job.change))), 0.05);
  for (const run of compared) {
    const { summary, jobs, table: [headings, ...rows] } = run.savings;
    const body = element("tbody", {});
    jobs.forEach(({ change, gains, loses }, k) => {
      const width = (50 * Math.abs(change)) / widest;
      const bar = element("div", { className: "bar", style: `width: ${width}%; margin-left: ${change < 0 ? 50 - width : 50}%` });
      const cells = [...rows[k], bar].map((cell) => element("td", {}, cell));
      body.append(element("tr", { className: gains ? "gains" : loses ? "loses" : "" }, ...cells));
    });
    const folded = [...body.rows].slice(SHOWN_AT_EACH_END, -SHOWN_AT_EACH_END);
    if (folded.length > 1) {
      const button = element("button", {}, `Show ${folded.length} more`);
      const gap = element("tr", {}, element("td", { colSpan: headings.length + 1 }, button));
      folded[0].before(gap);
      for (const row of folded) row.remove();
      button.onclick = () => gap.replaceWith(...folded);
    }
    const head = element("thead", {}, element("tr", {}, ...[...headings, ""].map((heading) => element("th", {}, heading))));
    byId("savings").append(runName("h3", run), element("p", { className: "answer" }, summary));
    if (jobs.length) byId("savings").append(element("div", { className: "scroll" }, element("table", {}, head, body)));
  }
}

function showTimelines({ runs, duration }, timeWindow, closeUp) {
  const timelines = runs.map((run) => {
    byId("timelines").append(runName("h3", run));
    return new Timeline(byId("timelines"), run, timeWindow);
  });
  const links = namesOf(runs.flatMap((run) => run.links));
  fillSelect("crossing", [["", "all"], ...links.map((name) => [name, `crossing ${name}`])], (name) => {
    for (const timeline of timelines) {
      timeline.showCrossing(name);
      timeline.draw();
    }
  });

  const faultTimes = [...new Set(runs.flatMap((run) => run.faults.map((fault) => fault.at)))].sort((a, b) => a - b);
  let faultsShown = 0;
  byId("next-fault").hidden = faultTimes.length === 0;
  byId("next-fault").onclick = () => timeWindow.show(faultTimes[faultsShown++ % faultTimes.length] - closeUp / 4, 1.5 * closeUp);
  byId("zoom-in").onclick = () => timeWindow.zoom(0.5);
  byId("zoom-out").onclick = () => timeWindow.zoom(2);
  byId("show-start").onclick = () => timeWindow.show(0, closeUp);
  byId("show-end").onclick = () => timeWindow.show(duration - closeUp, closeUp);
  byId("show-all").onclick = () => timeWindow.show(0, timeWindow.end);
}

function showIterations({ runs }) {
  const plot = new IterationPlot(byId("iterations"), runs);
  const jobs = namesOf(runs.flatMap((run) => run.jobs));
  fillSelect("job", [["", "all"], ...jobs.map((name) => [name, name])], (name) => {
    plot.showJob(name);
    plot.draw();
  });
  const alone = element("span", {}, element("i", { className: "dashed" }), "alone on the fabric");
  byId("iterations-legend").append(...runs.map((run) => runName("span", run)), alone);
}

function showBounds(report, timeWindow, closeUp) {
  const findOnTimeline = (time) => {
    timeWindow.show(time - closeUp / 4, closeUp / 2);
    byId("timelines").scrollIntoView({ block: "center" });
  };
  const plots = report.runs.map((run) => {
    const cell = byId("bounds").appendChild(element("div", {}, runName("h3", run)));
    return new BoundPlot(cell, run, report, findOnTimeline);
  });
  fillSelect("bound", [], (field) => {
    for (const plot of plots) {
      plot.showRatio(field);
      plot.draw();
    }
  });
}

function showLinks({ runs }, timeWindow) {
  const names = namesOf(runs.flatMap((run) => run.links.filter((link) => link.time.length)));
  if (names.length === 0) {
    byId("links-note").textContent = "These runs recorded no samples of their links.";
    byId("links-controls").hidden = true;
    return;
  }
  const measures = [
    { field: "use", title: "Use", least: 1, text: (share) => `${Math.round(100 * share)}%` },
    { field: "queue", title: "Peak queueing delay", least: 1e-4, text: timeText },
  ];
  const plots = measures.map((measure) => new LinkPlot(byId("links"), runs, timeWindow, measure));
  for (const plot of plots) plot.showLink(names[0]);
  fillSelect("link", names.map((name) => [name, name]), (name) => {
    for (const plot of plots) {
      plot.showLink(name);
      plot.draw();
    }
  });
  byId("links-legend").append(...runs.map((run) => runName("span", run)));
}

const report = readReport();
const timeWindow = new TimeWindow(report.end);
showSavings(report);
showSummary(report);
showTimelines(report, timeWindow, report.close_up);
showIterations(report);
showBounds(report, timeWindow, report.close_up);
showLinks(report, timeWindow);
timeWindow.show(0, report.runs.some((run) => run.faults.length) ? report.end : report.close_up);

const drawAll = () => Chart.all.forEach((chart) => chart.draw());
drawAll();
addEventListener("resize", drawAll);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", drawAll);
