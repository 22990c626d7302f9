"""Tests the runner on shell commands."""

import os
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import bugs
import machine
from costs import Costs
from schedule import Scheduler
from selection import Selection
from tasks import Cost, Kind, Outcome, Result, Task, rows


class Runner(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def shell(self, name: str, line: str = "true") -> Task:
        return Task(name, Kind.PLAIN, ["sh", "-c", line], 120, self.folder)

    def passed(self, name: str, seconds: float) -> Result:
        return Result(self.shell(name), 0, Cost(seconds, 1), self.folder)

    def results(
        self, tasks: list[Task], costs: dict[str, Cost], jobs: int | None = None, is_dense: bool = False
    ) -> dict[str, Result]:
        scheduler = Scheduler(self.folder, Costs(costs), 30, jobs, is_dense)
        scheduler.add(tasks)
        with scheduler.results() as results:
            return {result.task.name: result for result in results}

    def test_the_longest_starts_first_but_never_before_what_it_needs(self) -> None:
        tasks = [self.shell("short"), self.shell("long"), replace(self.shell("longest"), needs=["short"])]
        costs = {"long": Cost(5, 1), "longest": Cost(9, 1)}
        self.assertEqual(list(self.results(tasks, costs, jobs=1)), ["long", "short", "longest"])

    def test_tasks_that_wait_run_together(self) -> None:
        meeting = "touch {}; until [ -e a -a -e b ]; do sleep 0.01; done"
        results = self.results([self.shell(name, meeting.format(name)) for name in "ab"], {})
        self.assertEqual([result.status for result in results.values()], [0, 0])

    def test_busy_tasks_and_one_that_runs_alone_take_turns(self) -> None:
        a, b, c = (self.shell(name, "mkdir turn && sleep 0.3 && rmdir turn") for name in "abc")
        results = self.results([a, b, replace(c, runs_alone=True)], {"a": Cost(1, 20), "b": Cost(1, 20)})
        self.assertEqual([result.status for result in results.values()], [0, 0, 0])

    def test_in_a_dense_run_a_test_passes_builds_that_take_turns(self) -> None:
        line = "mkdir turn && until [ -e tested ]; do sleep 0.01; done && rmdir turn"
        builds = [replace(self.shell(name, line), kind=Kind.BUILD, cores_min=21) for name in "ab"]
        results = self.results([*builds, self.shell("test", "touch tested")], {}, is_dense=True)
        self.assertEqual([result.status for result in results.values()], [0, 0, 0])

    def test_in_a_dense_run_cores_are_set_aside_up_to_all_of_them(self) -> None:
        meeting = "touch {0}; until [ -e a -a -e b ]; do sleep 0.01; done; sleep 0.3; touch {0}.ended"
        tasks = [self.shell(name, meeting.format(name)) for name in "ab"] + [self.shell("c", "ls *.ended")]
        costs = {"a": Cost(9, 1), "b": Cost(9, 1)}
        results = self.results([replace(task, cores_min=14) for task in tasks], costs, is_dense=True)
        self.assertEqual([result.status for result in results.values()], [0, 0, 0])

    @unittest.skipIf(len(machine.processors()) < 2, "one processor has no halves")
    def test_in_a_dense_run_two_that_run_alone_meet_on_different_cores_after_all_others(self) -> None:
        meeting = "ls tested && taskset -cp $$ >{0} && until [ -s a -a -s b ]; do sleep 0.01; done"
        alone = [replace(self.shell(name, meeting.format(name)), runs_alone=True) for name in "ab"]
        with patch("schedule.CORES_ALONE_MIN", 1):
            results = self.results([*alone, self.shell("test", "sleep 0.3; touch tested")], {}, is_dense=True)
        self.assertEqual([result.status for result in results.values()], [0, 0, 0])
        self.assertNotEqual(*((self.folder / name).read_text().split()[-1] for name in "ab"))

    def test_a_failure_keeps_its_output_and_fails_what_needs_it(self) -> None:
        tasks = [self.shell("a", "echo why >&2; exit 3"), replace(self.shell("b", "touch ran"), needs=["a"])]
        results = self.results(tasks, {})
        self.assertEqual([result.outcome for result in results.values()], [Outcome.FAILED] * 2)
        self.assertEqual(results["a"].output.read_text(), "why\n")
        self.assertFalse((self.folder / "ran").exists())

    def test_a_hang_fails_at_its_limit(self) -> None:
        results = self.results([replace(self.shell("a", "sleep 600"), limit_seconds=1)], {})
        self.assertEqual(results["a"].outcome, Outcome.FAILED)

    def test_a_task_that_is_killed_or_cannot_start_fails(self) -> None:
        tasks = [self.shell("killed", "kill -KILL $$"), self.shell("orphaned", "kill -KILL $PPID")]
        results = self.results([*tasks, replace(self.shell("absent"), command=[self.folder / "absent"])], {})
        self.assertEqual([result.outcome for result in results.values()], [Outcome.FAILED] * 3)

    def test_a_run_that_is_left_early_ends_its_tasks(self) -> None:
        scheduler = Scheduler(self.folder, Costs({}), 30)
        scheduler.add([self.shell("a", "echo $$ >pid; exec sleep 600"), self.shell("b", "until [ -s pid ]; do :; done")])
        with scheduler.results() as results:
            next(results)
        self.assertRaises(ProcessLookupError, os.kill, int((self.folder / "pid").read_text()), 0)

    def test_an_orphans_processor_time_counts(self) -> None:
        # The orphan spins for a second of its own time, and stays until it has been sampled.
        orphan = "import time\nwhile time.process_time() < 1: pass\ntime.sleep(5)"
        results = self.results([self.shell("a", f"(python3 -c '{orphan}' &) | cat")], {})
        self.assertGreater(results["a"].cost.processor_seconds, 0.5)

    def test_a_selection_takes_what_is_needed_and_knows_what_matched_nothing(self) -> None:
        tasks = [self.shell("build"), replace(self.shell("a/1"), needs=["build"]), self.shell("b")]
        tasks += [replace(self.shell(name), is_ignored=True) for name in ("a/2", "a/3")]
        selection = Selection(["a/*", "a/3", "a", "c*"])
        self.assertEqual([task.name for task in selection.take(tasks)], ["build", "a/1", "a/3"])
        self.assertEqual(selection.unmatched, {"a", "c*"})

    def test_no_script_leaves_the_gate_by_being_listed_as_an_open_bug(self) -> None:
        self.assertEqual([task.name for task in Selection.gate().take(bugs.scripts(self.folder)) if task.is_open], [])

    def test_only_a_test_that_slows_down_more_than_most_is_named(self) -> None:
        costs = Costs({str(number): Cost(20, 1) for number in range(12)})
        results = [self.passed(str(number), 200 if number == 7 else 80) for number in range(12)]
        self.assertEqual(costs.slower(results), ["slower: 7 took 200 s of wall time, and has 20 on record"])

    def test_a_renewed_table_has_no_failures_time_and_no_test_that_has_gone(self) -> None:
        costs = Costs({name: Cost(20, 1) for name in ("failed", "gone", "ran")})
        results = [replace(self.passed("failed", 3), status=1), self.passed("ran", 30)]
        costs.write_renewed(self.folder / "table", results, ["failed", "ran"])
        self.assertEqual(list(rows(self.folder / "table")), [["failed", "20.0", "1.0"], ["ran", "30.0", "1.0"]])


unittest.main()
