"""A bank CSV whose running balance shows a missing row attests no day."""

import driver
from outside_support import INCOMPLETE_PATTERN, Case, build_debt, run_case, run_punctual_bank_import

CASE = Case(
    run_punctual_bank_import,
    ["bank-control.csv"],
    build_debt("700.00"),
    ["bank-omitted-row.csv"],
    None,
    INCOMPLETE_PATTERN,
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
