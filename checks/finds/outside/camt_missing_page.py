"""A camt.053 page that is not the last one attests no day."""

import driver
from outside_support import INCOMPLETE_PATTERN, Case, build_debt, run_case, run_punctual_bank_import

CASE = Case(
    run_punctual_bank_import,
    ["camt-page-1.xml", "camt-page-2.xml"],
    build_debt("700.00"),
    ["camt-page-1.xml"],
    None,
    INCOMPLETE_PATTERN,
    {"set_off": "700.00"},
)

driver.run_main(lambda options: run_case(CASE, options.base_port))
