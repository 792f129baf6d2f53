#!/usr/bin/env python3
"""Checks the records of scenarios, and prints one line for each promise.

Exit status: 0 if all promises hold, 1 after a violation of safety, 2 after only a missed timeout, and 3 if the check is incomplete.
"""

import argparse
import collections
import contextlib
import json
import os
import sys
from pathlib import Path

from mutations import MUTATIONS
from promises import LIVENESS_PROMISES, SAFETY_PROMISES, Results, check_record


def count_detected_mutations(texts: list[str], results: list[Results]) -> collections.Counter[str]:
    """Apply each mutation to the first record that has its subject, and count those that add a violation of their promise."""
    detected: collections.Counter[str] = collections.Counter()
    scenarios = [json.loads(text)["scenario"] for text in texts]
    for promise, scenario, mutate_record in MUTATIONS:
        for text, result, other_scenario in zip(texts, results, scenarios, strict=True):
            if other_scenario == scenario:
                with contextlib.suppress(StopIteration, KeyError):
                    mutate_record(record := json.loads(text))
                    detected[promise] += len(check_record(record).violations[promise]) > len(result.violations[promise])
                    break
    return detected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument(
        "--statistics", action="store_true", help="also print the counts of faults, answers, entries and log messages"
    )
    options = parser.parse_args()
    paths = [path for path in options.records if os.path.exists(path)]
    errors = [f"{path}: no record" for path in options.records if path not in paths]
    texts, results = [Path(path).read_text() for path in paths], []
    for path, text in zip(paths, texts, strict=True):
        record = json.loads(text)
        errors += [f"{path}: {error}" for error in record.get("errors", [])]
        results.append(check_record(record))
    detected, mutation_counts = (
        count_detected_mutations(texts, results),
        collections.Counter(item[0] for item in MUTATIONS),
    )
    print(f"{'promise':17}{'class':9}{'checked':>9}{'violations':>12}{'mutations':>11}")
    for promise, description in {**SAFETY_PROMISES, **LIVENESS_PROMISES}.items():
        count, violation_count = (
            sum(result.counts[promise] for result in results),
            sum(len(result.violations[promise]) for result in results),
        )
        print(
            f"{promise:17}{'safety' if promise in SAFETY_PROMISES else 'liveness':9}{count:9}{violation_count:12}{detected[promise]:9}/{mutation_counts[promise]}  {description}"
        )
        if not count or detected[promise] < mutation_counts[promise]:
            errors.append(f"{promise}: no observation, or an undetected mutation")
    statistics = sum((result.statistics for result in results), collections.Counter[str]())
    errors += [name for name in statistics if name.startswith("P5 undecided")]
    for name, count in sorted(statistics.items()):
        if options.statistics or name in ("faults", "days") or name.startswith(("lifts", "reconnections")):
            print(f"{count:9}  {name}")
    for path, result in zip(paths, results, strict=True):
        for promise, violations in result.violations.items():
            for violation in violations[:3]:
                print(f"VIOLATION {os.path.basename(path)} {promise}: {violation}")
    for error in errors:
        print("INCOMPLETE", error)
    violated = {promise for result in results for promise, violations in result.violations.items() if violations}
    status = 1 if violated & SAFETY_PROMISES.keys() else 2 if violated else 3 if errors else 0
    print(
        "RESULT:",
        ["pass", "safety violation", "missed timeout, no safety violation", "incomplete, no violation"][status],
    )
    return status


if __name__ == "__main__":
    sys.exit(main())
