"""Statements with a gap between them attest no day."""

import driver
from outside_support import INCOMPLETE_PATTERN, Case, build_debt, run_case, run_punctual_bank_import

CASE = Case(
    run_punctual_bank_import,
    ["camt-day-1.xml", "camt-day-2.xml", "camt-day-3.xml"],
    build_debt("700.00"),
    ["camt-day-1.xml", "camt-day-3.xml"],
    None,
    INCOMPLETE_PATTERN,
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
