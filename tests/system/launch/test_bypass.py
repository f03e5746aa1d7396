"""A job's barrier messages pass between switch processes that no working cable joins."""

from test_run_command import rows, run

SCENARIO = """
duration = "3s"
[fabric]
nic = "20Mbit"
links = [
  { between = ["a", "b"], rate = "20Mbit" },
  { between = ["b", "x"], rate = "20Mbit" },
  { between = ["x", "c"], rate = "20Mbit" },
  { between = ["c", "d"], rate = "20Mbit" },
]
[[job]]
name = "job"
workers = ["a", "c", "b", "d"]
pattern = "pairs"
compute = "50ms"
burst = "30KB"
[[event]]
do = "cut"
link = ["b", "x"]
at = "0s"
"""


def test_a_cut_that_none_of_a_jobs_flows_crosses_does_not_stop_it(tmp_path):
    (tmp_path / "pairs.toml").write_text(SCENARIO)
    result = run("run", tmp_path / "pairs.toml", "--out", tmp_path / "out")
    assert result.returncode == 0, result.stderr
    outcomes = [row["outcome"] for row in rows(tmp_path / "out")]
    assert len(outcomes) > 2
    assert set(outcomes) == {"ok"}
