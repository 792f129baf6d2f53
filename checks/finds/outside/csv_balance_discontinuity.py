"""A bank CSV whose running balance shows a missing row attests no day."""

import driver
from outside_support import INCOMPLETE_PATTERN, Case, run_bank_import, run_case

CASE = Case(
    run_bank_import,
    ["bank-control.csv"],
    # The customer has paid early, so it has no clearing window.
    {"debt": "700.00", "set_off": "0.00"},
    ["bank-omitted-row.csv"],
    None,
    INCOMPLETE_PATTERN,
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
