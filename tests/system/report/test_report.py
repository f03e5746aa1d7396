import csv
import json
import os
import re
import shutil
import subprocess
from xml.etree import ElementTree

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

HOSTILE = ["<img src=x onerror=alert(1)>", '<!--<script>"&amp;\\', "__proto__", "REPORT_DATA, ü"]
FAULTS = """
[[event]]
at = "1s"
do = "cut"
link = ["left", "right"]
for = "500ms"
"""


def scenario(names, count=1, burst="1MB", duration="8s", more=""):
    text = f'seed = 1\nduration = "{duration}"\n[fabric]\nnic = "400Mbit"\n'
    text += 'links = [{ between = ["left", "right"], rate = "400Mbit" }]\n'
    for name in names:
        text += f"[[job]]\nname = {json.dumps(name)}\n" + (f"count = {count}\n" if count > 1 else "")
        text += (
            f'workers = ["left", "right"]\npattern = "pairs"\ncompute = "70ms"\nburst = "{burst}"\njitter = "200us"\n'
        )
    return text + more


def taketurns(*arguments, check=True):
    result = subprocess.run([os.environ["TAKETURNS_PROGRAM"], *arguments], capture_output=True, text=True, timeout=600)
    assert not check or result.returncode == 0, result.stderr
    return result


def simulate(folder, text, *policies, name="play"):
    (folder / f"{name}.toml").write_text(text)
    for policy in policies:
        taketurns("sim", folder / f"{name}.toml", "--out", folder / policy, "--policy", policy)
    return [folder / policy for policy in policies]


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("runs"), scenario(["a", "b", "c"], more=FAULTS), "taketurns", "fair")


def show(page, *folders):
    printed = taketurns("report", *folders).stdout
    page.get((folders[0] / "report.html").as_uri())
    return printed


def find(page, selector):
    return page.find_element(By.CSS_SELECTOR, selector)


def texts(page, selector):
    return [found.get_attribute("textContent") for found in page.find_elements(By.CSS_SELECTOR, selector)]


def drawn(page, selector):
    script = "const [canvas, done] = arguments; requestAnimationFrame(() => done(canvas.toDataURL()))"
    return page.execute_async_script(script, find(page, f"{selector} canvas"))


def window(page):
    return [float(number) for number in re.findall(r"[\d.]+", find(page, "#window").text)]


def point_at(page, time, row):
    """Moves the pointer to a place on the first timeline."""
    script = """
        const [chart, time, row] = [Chart.all[0], ...arguments];
        chart.canvas.scrollIntoView({ block: "center" });
        const box = chart.canvas.getBoundingClientRect();
        return [chart.x(time) - box.width / 2, chart.top + (row + 0.5) * chart.rowHeight - box.height / 2];"""
    drawn(page, "#timelines")
    offset = [round(each) for each in page.execute_script(script, time, row)]
    return ActionChains(page, duration=0).move_to_element_with_offset(find(page, "#timelines canvas"), *offset)


def tooltip_at(page, time, row):
    point_at(page, time, row).perform()
    return find(page, "#tooltip").text


def rows_of(folder):
    with open(folder / "bursts.csv", newline="") as file:
        return list(csv.DictReader(file))


def test_text_and_page_give_each_runs_own_figures(page, runs):
    printed = show(page, *runs)
    slowdowns = [json.loads((run / "figures.json").read_text())["slowdown"] for run in runs]
    for shown in (re.search(r"^slowdown  (.*)", printed, re.M)[1].split(), texts(page, ".headline strong")):
        assert list(map(float, shown)) == pytest.approx(slowdowns, abs=0.0006)  # Three digits against four.
    assert texts(page, ".headline h3") == ["taketurns", "fair"]
    verdicts = [word.lower() for line in re.findall(r"^\d\. .*", printed, re.M) for word in line.split()[-2:]]
    assert texts(page, "#promises .verdict") == verdicts
    audited = taketurns("audit", runs[0], "--against", runs[1], check=False).stdout
    assert verdicts[::2] == re.findall(r"^\d\. .*? (kept|broken|untested) ", audited.lower(), re.M)
    assert f"against {shown[1]} under fair" in find(page, "#promises").text


def test_a_broken_promise_shows_as_broken(page, runs, tmp_path):
    spoiled = shutil.copytree(runs[0], tmp_path / "spoiled")
    file = spoiled / "scenario.toml"
    file.write_text(file.read_text().replace(FAULTS, ""))  # Nothing excuses the stall now.
    assert "BROKEN" in show(page, spoiled)
    assert "broken" in texts(page, "#promises .verdict.broken")
    assert "broken" in find(page, ".headline .verdict.broken").text
    assert "baseline" not in find(page, ".headline").text


def test_a_baseline_that_breaks_a_timing_promise_is_called_one(page, runs, tmp_path):
    spoiled = shutil.copytree(runs[1], tmp_path / "spoiled")
    file = spoiled / "scenario.toml"
    file.write_text(file.read_text().replace(FAULTS, ""))
    for printed in (show(page, spoiled), taketurns("audit", spoiled, check=False).stdout):
        assert re.search(r"^3\. .* BROKEN", printed, re.M)
        assert "This run is a baseline" in printed
    assert "This run is a baseline" in find(page, ".headline").text


def test_the_timeline_names_the_burst_or_fault_under_the_pointer(page, runs):
    show(page, *runs)
    burst = next(row for row in rows_of(runs[0]) if (row["job"], row["iteration"]) == ("b", "5"))
    assert tooltip_at(page, (float(burst["burst_start"]) + float(burst["burst_end"])) / 2, 1).startswith(
        "b, iteration 5"
    )
    assert "cut at 1s for 500ms: left>right, right>left" in tooltip_at(page, 1.25, 0)


def test_a_burst_is_blue_for_its_time_alone_and_then_amber(page, runs):
    show(page, *runs)
    first = max((row for row in rows_of(runs[0]) if row["iteration"] == "0"), key=lambda row: float(row["burst_end"]))
    start, end = float(first["burst_start"]), float(first["burst_end"])
    find(page, "#show-start").click()
    drawn(page, "#timelines")
    script = """
        const [chart, time, row] = [Chart.all[0], ...arguments];
        return [...chart.pen.getImageData(chart.x(time), chart.top + (row + 0.5) * chart.rowHeight, 1, 1).data];"""
    row = "abc".index(first["job"])
    assert page.execute_script(script, start + 0.015, row) == [0x2F, 0x6F, 0xDE, 255]
    assert page.execute_script(script, end - 0.005, row) == [0xF5, 0xA5, 0x24, 255]
    assert page.execute_script(script, start / 2, row) == [0, 0, 0, 0]


def test_the_timeline_zooms_and_moves_and_the_links_follow(page, runs):
    show(page, *runs)
    find(page, "#show-start").click()
    before = [drawn(page, "#timelines"), drawn(page, "#links")]
    find(page, "#show-all").click()
    start, end = window(page)
    assert start == 0 and end >= 8
    assert drawn(page, "#timelines") != before[0] and drawn(page, "#links") != before[1]

    point_at(page, 4, 0).double_click().perform()
    assert window(page) == pytest.approx([2, 2 + end / 2], abs=0.05)
    point_at(page, 4, 0).click_and_hold().move_by_offset(-275, 0).release().perform()
    start, end = window(page)
    assert start == pytest.approx(3, abs=0.2)
    origin = ScrollOrigin.from_element(find(page, "#timelines canvas"))
    ActionChains(page).key_down(Keys.CONTROL).scroll_from_origin(origin, 0, -300).key_up(Keys.CONTROL).perform()
    drawn(page, "#timelines")
    assert start < window(page)[0] < window(page)[1] < end
    find(page, "#next-fault").click()
    assert window(page)[0] < 1 < window(page)[1]


def test_each_choice_redraws_its_chart(page, runs):
    show(page, *runs)
    for select, chart in [("#job", "#iterations"), ("#bound", "#bounds")]:
        before = drawn(page, chart)
        Select(find(page, select)).select_by_index(1)
        assert drawn(page, chart) != before


def test_excused_bursts_do_not_stretch_the_scale_of_the_bound(page, runs):
    printed = show(page, *runs)
    worst = max(map(float, re.search(r"^worst burst over equal share  (.*)", printed, re.M)[1].split()))
    ceiling = page.execute_script("return Chart.all.find((chart) => chart instanceof BoundPlot).ceiling")
    assert ceiling == pytest.approx(1.1 * max(1.5, worst), abs=0.01)


def test_names_stay_text(page, tmp_path):
    (run,) = simulate(tmp_path, scenario(HOSTILE, duration="2s"), "taketurns", name="<b>&\x1b[31m")
    folder = shutil.copytree(run, tmp_path / "</script><i>")
    printed = show(page, folder, folder)
    assert "\x1b" not in printed
    assert texts(page, "#jobs tbody th") == texts(page, "#job option")[1:] == HOSTILE
    assert texts(page, ".headline h3") == [f"taketurns ({folder})"] * 2
    assert texts(page, "h1") == ["<b>&\x1b[31m"]
    assert texts(page, "img, b") == []
    assert tooltip_at(page, 0.01, 0) == HOSTILE[0]

    taketurns("report", folder, folder, "--svg", tmp_path / "turns.svg")
    picture = ElementTree.parse(tmp_path / "turns.svg")
    assert {*HOSTILE, f"taketurns ({folder})"} <= {text.text for text in picture.iterfind(".//{*}text")}


def test_the_headline_is_the_whole_run_where_the_steady_state_leaves_jobs_out(page, tmp_path):
    text = scenario(["job"], count=12, burst="100KB", duration="2s") + scenario(["late"]).partition("}]\n")[2]
    folders = simulate(tmp_path, text + 'start = "1200ms"\nstop = "1300ms"\n', "taketurns", "fair")
    show(page, *folders)
    whole = [json.loads((run / "figures.json").read_text())["whole_run_slowdown"] for run in folders]
    assert list(map(float, texts(page, ".headline strong"))) == pytest.approx(whole, abs=0.0006)
    assert "Too short to compare: 1" in find(page, "#savings .answer").text
    assert len(texts(page, "#savings .bar")) == 8
    find(page, "#savings button").click()
    assert len(texts(page, "#savings .bar")) == 12


def test_two_hundred_jobs_each_get_a_row(page, tmp_path):
    (run,) = simulate(tmp_path, scenario(["job"], count=200, burst="10KB", duration="2s"), "taketurns")
    show(page, run)
    assert len(texts(page, "#job option")) == 201
    assert tooltip_at(page, 0.01, 150) in ("job149", "job150", "job151")


def test_a_run_with_no_bursts_and_no_link_samples(page, tmp_path):
    (run,) = simulate(tmp_path, scenario(["a"], duration="10ms"), "taketurns")
    (run / "links.csv").unlink(missing_ok=True)
    show(page, run)
    assert texts(page, ".headline strong") == ["–"]
    assert "no samples" in find(page, "#links-note").text


def test_the_folders_of_one_runs_hosts_are_merged(page, runs, tmp_path):
    parts = [shutil.copytree(runs[0], tmp_path / f"host{index}") for index in range(2)]
    for index, part in enumerate(parts):
        for log in sorted((part / "logs").iterdir())[index::2]:
            log.unlink()
        (part / "host.json").write_text(json.dumps({"run": "x", "hosts": 2, "warning": "too busy" * index}))
        (part / "bursts.csv").unlink()
    (parts[1] / "links.csv").unlink()
    show(page, *runs)
    whole = texts(page, ".headline strong")
    assert "too busy" in show(page, parts[0], runs[1], parts[1])
    assert texts(page, ".headline strong") == whole
    assert "too busy" in find(page, "#warnings").text
    assert rows_of(parts[0]) == rows_of(runs[0])
    assert "all their folders" in taketurns("report", parts[0], check=False).stderr


def test_a_folder_without_a_run_is_named(runs, tmp_path):
    result = taketurns("report", runs[0], tmp_path, check=False)
    assert result.returncode == 1
    assert str(tmp_path) in result.stderr


def worker_seconds(folder):
    """Taken and alone, by job."""
    sums = {}
    for row in rows_of(folder):
        if int(row["iteration"]) >= 5:
            taken, alone = sums.get(row["job"], (0, 0))
            taken += 2 * (float(row["burst_end"]) - float(row["compute_start"]))
            sums[row["job"]] = taken, alone + 2 * float(row["alone"])
    return sums


def test_the_hours_a_day_do_not_depend_on_how_much_of_a_run_was_warm_up(tmp_path):
    (tmp_path / "play.toml").write_text(scenario(["job"], count=3, duration="1500ms"))
    printed = taketurns("compare", tmp_path / "play.toml", "--out", tmp_path).stdout
    percent, hours = map(
        float, re.search(r"Saves .*? or ([\d.]+)% .*? it is ([\d.]+) worker-hours a", printed).groups()
    )
    assert hours == pytest.approx(24 * 6 * percent / (100 - percent), rel=0.05)


def test_compare_opens_with_what_each_degree_of_adoption_saves(page, tmp_path):
    (tmp_path / "play.toml").write_text(scenario(["job"], count=3, duration="4s"))
    printed = taketurns("compare", tmp_path / "play.toml", "--out", tmp_path, "--adopters", "job[01]").stdout
    answers = re.findall(r"^(.*): (Saves|Loses) ([\d.]+) worker-hours", printed, re.M)
    assert [label for label, *_ in answers] == ["taketurns", "taketurns for 2 of 3 jobs"]
    assert printed.startswith("taketurns: ")
    fair = worker_seconds(tmp_path / "nobody")
    for name, (_, verb, hours) in zip(["everybody", "some"], answers, strict=True):
        own = worker_seconds(tmp_path / name)
        saved = sum(alone * fair[job][0] / fair[job][1] - taken for job, (taken, alone) in own.items())
        assert float(hours) * (1 if verb == "Saves" else -1) == pytest.approx(saved / 3600, rel=0.01, abs=1e-6)

    own = worker_seconds(tmp_path / "some")
    holdout = max(own)
    change = 100 * (own[holdout][0] / own[holdout][1] / (fair[holdout][0] / fair[holdout][1]) - 1)
    (stated,) = re.findall(r"jobs that stay on fair changes by (\S+)%, and", printed)
    assert float(stated) == pytest.approx(change, abs=0.06)

    page.get((tmp_path / "everybody" / "report.html").as_uri())
    assert all(answer in printed for answer in texts(page, "#savings .answer"))
    assert sorted(texts(page, "#savings tbody td:nth-child(3)")) == ["fair"] + ["taketurns"] * 5
    assert taketurns("audit", tmp_path / "some", "--against", tmp_path / "nobody", check=False).returncode in (0, 2)
    refused = taketurns("audit", tmp_path / "everybody", "--against", tmp_path / "some", check=False)
    assert "--policy fair" in refused.stderr


def test_compare_says_how_the_widest_job_fares(tmp_path):
    wide = '[[job]]\nname = "wide"\nworkers = ["left", "right", "left", "right"]\npattern = "pairs"\n'
    wide += 'compute = "70ms"\nburst = "1MB"\n'
    (tmp_path / "play.toml").write_text(scenario(["a", "b"], duration="4s", more=wide))
    printed = taketurns("compare", tmp_path / "play.toml", "--out", tmp_path).stdout
    change = re.search(r"the widest job, wide, changes by (\S+%)\.", printed)[1]
    assert re.search(rf"^wide .* {re.escape(change)}$", printed, re.M)


def test_compare_names_an_adopter_that_is_no_job(tmp_path):
    (tmp_path / "play.toml").write_text(scenario(["a", "b"]))
    refused = taketurns("compare", tmp_path / "play.toml", "--out", tmp_path, "--adopters", "c", check=False)
    assert '"c"' in refused.stderr


def test_a_run_of_other_work_is_no_twin(runs, tmp_path):
    (other,) = simulate(tmp_path, scenario(["a", "b", "c"], burst="500KB", more=FAULTS), "fair")
    assert "worker-hours" not in taketurns("report", runs[0], other).stdout


def test_time_lost_is_the_slowdown_beyond_that_of_a_job_alone(runs, tmp_path):
    (alone,) = simulate(tmp_path, scenario(["x"]), "fair")
    cells = re.search(r"^time lost to contention  (.*)", taketurns("report", *runs, alone).stdout, re.M)[1].split()
    shared, lone = (
        json.loads((run / "figures.json").read_text())["slowdown_from_iteration_5"] for run in (runs[1], alone)
    )
    assert cells[0] == "-"  # No job ran alone under that policy.
    assert float(cells[1]) == pytest.approx(shared - lone, abs=0.0007)
